package metadata

import "github.com/zalvora/zalstore/internal/metadata/state"

// Effects is the argument of Options.OnEffects.
type Effects = state.Effects
