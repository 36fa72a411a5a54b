# The check of an upgrade's history timed out

**Found by** a run of all checks: `TestUpgradeRollbackAndRaiseWithVersionsRulesAndFeed` could not decide one key of 169 operations in a minute.

**Probable cause.** Each abandoned put multiplies the search, above all with versions. That history was not kept, so neither this cause
nor its linearizability is proven.

**Fix.** The checker first assumes that abandoned puts which no answer names had no effect. That is one of their legal outcomes, so a
success proves the history. Otherwise the full search follows as before. The product is unchanged.
