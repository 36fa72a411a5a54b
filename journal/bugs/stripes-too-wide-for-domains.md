# `status` was healthy beside stripes that did not survive a failure domain

Found by independent testing of 37b44834.

**Symptom.** 12 volumes converted to 8+3, and were then restarted in 3 zones. Each stripe had 4, 4 and 3 fragments per zone, and `status` had no warning. With one zone down, 30 of 30 gets failed.

**Cause.** The separation limit rises to what the volumes allow, so that repair ends. Above m it no longer protects anything, and nothing changes a stripe's shape.

**Fix.** `status` reports a problem, with a metric and an alert, while a shape's limit exceeds m on several domains. The manual says to check the shapes before merging domains.
`fsck` still uses the relaxed limit, because its findings block `cell drop`, which does not make these stripes worse. Converting a stripe to another shape would remove the cause, and was not built.

After the loss of one of 3 zones, `status` also blamed the space for fragments that two domains cannot hold. It now names both causes.

**Test.** `TestStatusReportsStripesThatAreTooWideForTheDomains`.
