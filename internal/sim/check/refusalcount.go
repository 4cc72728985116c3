package check

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// Refusals counts those of one kind of request that had one code, whether or not their reason was true.
type Refusals struct {
	// Request is "join", "change" or "message".
	Request string  `json:"request"`
	Code    string  `json:"code"`
	Count   int     `json:"count"`
	FirstMs float64 `json:"first_ms"`
	LastMs  float64 `json:"last_ms"`
	// Example is the first one's message.
	Example string `json:"example"`
}

// refusalCounts are a Summary's, by request and code.
type refusalCounts map[string]Refusals

func (rs *refusalCounts) add(more Refusals) {
	key := more.Request + " " + more.Code
	if known, ok := (*rs)[key]; ok {
		if known.FirstMs <= more.FirstMs {
			more.FirstMs, more.Example = known.FirstMs, known.Example
		}
		more.Count, more.LastMs = more.Count+known.Count, max(more.LastMs, known.LastMs)
	}
	put((*map[string]Refusals)(rs), key, more)
}

// commonest returns them all, the most frequent first.
func (rs refusalCounts) commonest() []Refusals {
	return slices.SortedFunc(maps.Values(rs), func(a, b Refusals) int { return cmp.Or(b.Count-a.Count, cmp.Compare(a.FirstMs, b.FirstMs)) })
}

func (t *trial) countRefusal(r *Request) {
	request, count := "change", changesRefused
	if r.join {
		request, count = "join", joinsRefused
	} else if r.message {
		request, count = "message", messagesRefused
	}
	t.group.Counts[count]++
	t.count(r.decided, Tick{Refused: 1})
	t.second(r.decided).Refused++
	at := millis(r.decided - t.measured.From)
	t.summary.Refusals.add(Refusals{
		Request: request, Code: strings.TrimPrefix(r.refusal.GetCode().String(), "CODE_"),
		Count: 1, FirstMs: at, LastMs: at, Example: r.refusal.GetMessage(),
	})
}
