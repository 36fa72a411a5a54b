# Modelling the write protocol

## Problem

R2 to R7, R9 and R12 to R14 must hold across leader changes, retries, lost messages and old volume disks. The model has
to be small enough for an exhaustive search in CI, and must not pass because it never reaches the hard cases.

## Options

- **Processes and channels for leaders, gateways and volumes.** Not built. Raft alone takes 10 million states in
  `spec/restart` with two entries, and queues would multiply that.
- **Only the state machine and the disks (chosen).** Any `Commit`, `Abort` or mutation may apply at any time with any
  votes cast so far, and every removal order that was ever justified stays in flight. That includes every behaviour of
  timers, polls and deposed leaders. A leader change only drops the `Prepare` commands that have not committed. The five
  searches take 190,000 to 1.8 million states and 2 to 10 s each.

Lookups have their own model, `spec/read` (984,169 states), because they share no state with the write path.

## Guarding against vacuous results

Spin's report of unreached statements does not work here: an inline is expanded many times, and most bounds disable some
steps on purpose. Each search instead prints the named goals that it reaches, and each assertion has a name. `spec/check`
requires the listed goals, and for a removed rule the listed property, so an array index out of range does not pass for
a counterexample.

## Results

No violation, and a counterexample for each of 23 removed rules. Those for R3, R7 and R9 are close to definitions, since
the removed rule simply allows the harmful step. One rule is not in the first statement of R12: `AuditDone` must raise the
volume's required position to the audited epoch. Otherwise an old image that registered, but whose audit never finished,
sorts after every committed vote, and passes as current when it returns after the good image has been audited. The
counterexample takes three disk swaps (`WITHOUT_AUDIT_POSITION`).
