// Package simulation runs the production coordinator, volume and client code in one testing/synctest bubble, on an
// in-memory network and in-memory disks, under seeded fault schedules. docs/simulation.md describes it.
package simulation
