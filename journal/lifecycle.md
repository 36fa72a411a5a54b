# Lifecycle expiry

## Problem

A rule deletes photos with nobody watching. It must not act on a state that has since changed, on one clock's word, or
on metadata that has lost changes. A prefix can hold a billion keys, so finding what is due must not delay `Apply`.
The options below were compared by reasoning, and only the chosen ones were built.

## Finding and removing

| option | verdict |
|---|---|
| An index by due date, written by each put | Rejected. Every put pays, and a new rule or a tag change needs a scan anyway. |
| `Apply` scans a key range per command | Rejected. Every coordinator reads cold rows inside `Apply`, and every lookup waits for a command that names no key (R8). |
| The leader sends ordinary conditional deletes | Rejected. A delete in flight would survive the removal of its rule, and each stores an outcome. |
| The leader scans, and logs one command per finding, which `Apply` evaluates again | Chosen. One key per command reuses the prefetch of rows and R8's scopes. |

A delete aborts the puts that are in doubt on its key, because a marker's version ID must stay below theirs. Expiry is
refused instead, and waits for the next scan if that put fails.

A scan is a table, a period and a prefix. One scan per rule would read a bucket 1,000 times for 1,000 tag rules. One
per bucket would make a rule of 5 s wait for a daily scan of a billion keys. Changed rules let a running cycle end and
then run another, so frequent changes cannot keep a scan at its start.

## Clocks

The first plan was to compare the entry's date with the object's, since both came from a majority. That is wrong twice:

- A leader that knew only two of three clocks dated entries by the lower one. With one clock a year behind, a new photo
  was a year old as soon as the third coordinator returned. Dates now take the upper bound of the majority, and expiry
  the lower bound. The price: in the same situation a clock that is ahead dates objects too late, and they expire late.
  Log time cannot break the tie. It stands still during a power failure, as does a clock that is restored from a file.
- At cluster version 0 one clock dates each object, and nothing shows which dates are wrong. Refusing dates before the
  bucket's creation would catch a clock in 1970, but not one that is a month behind. Such objects age from the raise.

## Ages below a day

Tests on real processes need expiry within seconds. A setting that shortens the day would delete photos if it reached
production, so rules store seconds. S3's document has only days. Rounding up tells a reader that objects live longer than
they do, SDKs drop an extra element, and an omitted rule is lost in a read-modify-write. The read first failed and named the rule,
which [broke Terraform](bugs/short-age-fails-terraform.md), so it now rounds up.

The CLI refuses `6m`, which Go reads as minutes and a user may mean as months.

## Restores

A backup can hold a rule that was removed since, or the tag `trash` on a photo that its owner took back. Everything has
also aged. Running the rules would delete such photos within seconds. A delay only postpones that, and discarding the
rules hides that nothing expires. They are suspended, with a warning and an alert, until an operator resumes them.

A volume that is ahead (R20) suspends them too. A new leader waits 2 s before it scans, so that the volumes' marks reach
the log first. While no such volume is reachable, a rollback is undetected and the rules run.

## Checks

Each of these changes, made on purpose, failed a test: dates from the lower bound, expiry from the upper bound, no
suspension after a rollback, and no logged cursor. minio-go could not read rules at first, because it adds a query
parameter of its own.

One run of `BenchmarkLifecycle` with 100,000 keys beside 2,000 requests per second, on a shared machine with 32 cores:

| phase | rows/s | p99 put, ms | p99 get, ms |
|---|---|---|---|
| no rule | | 20 | 3 |
| scan, including up to 0.25 s until it starts | 280,000 | 10 | 3 |
| expiry of current versions | 11,100 | 26 | 10 |
| removal of noncurrent versions and markers | 6,700 | 50 | 12 |

## Left out

`x-amz-expiration` would put the bucket's rules on the path of every lookup.

## Dates that were a day too late

The promise check paid the price of the upper bound. A new leader knew 2 of 3 clocks, one of them a day ahead, and
dated 99 versions by it, so some did not expire. Two clocks cannot say which of them is wrong.

| Option | Verdict |
|---|---|
| Refuse writes until a third clock is known | Not built. One wrong clock would stop a cluster that has a majority. |
| Compare both with the last logged date | Not built. It is only a lower bound, so a date could be too early by the length of an outage. |
| Ask the witnesses | Built in bf0edb2, and reverted. A candidate that lacks a voter has just recorded its term on them, so their replies cost nothing. |

The latest of their clocks counted, within the voters' two bounds. On separate machines, late dates fell from 164 of 164 to 0 of 175.
But with one voter and all volumes an hour behind, as after a fault of a shared time server, 185 of 185 dates were too early, and none
without the change. That could delete an object before most coordinators find it due, so **late dates remain**.

Not tried: storing the voters' upper bound beside the witnesses' date, so that only expiry is late; keeping each member's clock offset
across restarts.
