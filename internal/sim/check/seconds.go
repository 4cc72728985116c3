package check

import "time"

// secondPrecision keeps each second's histograms small, since every host sends hundreds. A quantile is at most 6% too high.
const secondPrecision = 5

// Second is how requests fared in one second of measured time.
type Second struct {
	AtS          int `json:"at_s"`
	Participants int `json:"participants"`
	// ChangeAck has the changes that were due in it, and Join the people who arrived in it.
	ChangeAck Distribution `json:"change_ack_ms,omitzero"`
	Join      Distribution `json:"join_ms,omitzero"`
	Refused   int          `json:"refused,omitzero"`
}

// SecondSummary is what a Second is made from.
type SecondSummary struct {
	ChangeAck, Join Histogram
	Refused         int
}

// second returns the summary of the second that has a moment. Outside measured time that is one which nobody reads.
func (t *trial) second(at time.Duration) *SecondSummary {
	if !t.measured.Contains(at) {
		return new(SecondSummary)
	}
	return entry(&t.summary.Seconds, int((at-t.measured.From)/time.Second))
}

func (s *SecondSummary) merge(other *SecondSummary) {
	s.ChangeAck.Merge(other.ChangeAck)
	s.Join.Merge(other.Join)
	s.Refused += other.Refused
}

func (s *Summary) reportSeconds(measured time.Duration) (seconds []Second) {
	for i := 0; i < len(s.Present) && time.Duration(i)*time.Second < measured; i++ {
		of := entry(&s.Seconds, i)
		seconds = append(seconds, Second{
			AtS: i, Participants: s.Present[i].Participants,
			ChangeAck: of.ChangeAck.Distribution(), Join: of.Join.Distribution(), Refused: of.Refused,
		})
	}
	return seconds
}
