// Package clocks derives the time from the clocks of a majority of the voters, so that no minority of wrong or jumping
// clocks removes anything early or misdates a write (R27).
//
// A leader's heartbeat carries a probe, which the response returns with a Reading. The round trip bounds when that
// reading was taken, so a delayed message counts neither as a recent reading nor as a clock that is behind. Three
// values follow from the recent readings:
//
//   - Log time advances with the leader's monotonic clock, but only as far as a majority reports that time has passed.
//   - The confirmed time, which lifecycle rules use, is one that a majority has reported. It is never extrapolated.
//   - The date of an entry is the median of the wall clocks.
//
// While a voter is down, the remaining wall clocks may disagree and have no median. Each member therefore keeps a
// reference: the last time on which a majority agreed, continued by its own monotonic clock. A date then needs the
// support of a majority, each member by its wall clock or its reference. Without one, the date is uncertain, and
// nothing that stores a date may be logged.
//
// All values are milliseconds. The package reads no clock itself.
package clocks
