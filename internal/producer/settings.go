package producer

// applyDistanceSettings passes on the round trip and the leader priority of the first block that is not final.
func (m *Machine) applyDistanceSettings() {
	block := m.chain.Final().Block + 1
	if block == m.settingsBlock {
		return
	}
	m.settingsBlock = block
	schedule := m.getFinalSchedule()
	m.log.SetProgressBound(schedule.GetFreshnessBound(block))
	m.rotation.ApplySchedule(schedule, block)
}
