package protocol

// The bits of Grant.Actions. A later action takes the next bit, and so is not part of any existing grant.
const (
	ActionGet = 1 << iota
	ActionList
	ActionPut
	ActionDelete
	ActionConfigure
	ActionDeleteVersion
	ActionAdminister
	ActionLock
	ActionBypassGovernance

	AllActions = 1<<iota - 1
	// Version2Actions holds the actions that cluster versions 1 and 2 allow.
	Version2Actions = ActionLock - 1
)
