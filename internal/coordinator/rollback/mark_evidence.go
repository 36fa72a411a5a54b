package rollback

import "github.com/zalvora/zalstore/internal/protocol"

// getEffectiveMark returns the mark of heartbeat. If no leader of this history gave it to the sender, it returns one
// that no state contains.
func (c *Checker) getEffectiveMark(heartbeat *protocol.Heartbeat) *protocol.Mark {
	issuer := c.config.GetIssuer()
	isUnknown := c.config.Store.GetVolume(heartbeat.VolumeId).IsBeyondMarkLimit(heartbeat.Mark) ||
		issuer != nil && issuer.exceedsIssuedMark(heartbeat)
	if isUnknown && c.isMarkCredible(heartbeat) {
		return &protocol.Mark{}
	}
	return heartbeat.Mark
}

// isMarkCredible reports whether the mark in heartbeat counts as evidence of a rollback. Any holder of the volumes'
// secret can invent one, so it needs a leader's signature once all leaders and volumes support that.
func (c *Checker) isMarkCredible(heartbeat *protocol.Heartbeat) bool {
	if signature := c.config.Store.SignMark(heartbeat.VolumeId, heartbeat.Mark); signature != 0 &&
		c.config.Store.GetClusterVersion() >= protocol.ClusterVersion2 {
		return heartbeat.MarkSignature == signature && heartbeat.Mark.GetClusterId() == heartbeat.ClusterId
	}
	return !c.config.Liveness.IsFromDuplicate(heartbeat)
}
