package owner

import "github.com/lanternwork/lantern/internal/media/plane"

// Notify implements plane.Owner.
func (o *Owner) Notify(event plane.Event) { o.Post(func() { o.fromMedia(event) }) }

// StoreUp implements plane.Owner.
func (o *Owner) StoreUp() bool { return o.storeUp() }

// InTouch implements plane.Owner.
func (o *Owner) InTouch() bool { return o.storeUp() && !o.host.Store.InDoubt(o.shard) }

func (o *Owner) fromMedia(event plane.Event) {
	t := o.transports
	switch e := event.(type) {
	case plane.Handshaken:
		t.with(e.Peer, func(p *person) { t.handshaken(p, e) })
	case plane.DTLS:
		t.with(e.Peer, func(p *person) { t.toGateway(p, e.Datagram) })
	case plane.NeedsKeys:
		t.with(e.Peer, t.askForKeys)
	case plane.Unheard:
		t.with(e.Peer, t.warnUnheard)
	case plane.SSRCsChanged:
		t.with(e.Peer, func(p *person) { t.ssrcsChanged(p, e.SSRCs, e.Confirm) })
	case plane.SSRCsChangedPast:
		o.reception.retry(e.Tag.(*Session))
	case plane.Sequenced:
		t.with(e.Peer, func(p *person) { t.sequenced(p, e.Sequence) })
	case plane.Paused:
		t.with(e.Peer, func(p *person) { t.setPaused(p, e.Tracks) })
	case plane.Stats:
		for _, stats := range e.Peers {
			t.with(stats.Peer, func(p *person) {
				t.reportFlaws(p, stats.Flaws)
				o.summaries.measure(p, &p.connection, stats.Quality)
				o.summaries.notePath(p, stats)
				o.qualities.measure(p, stats)
			})
		}
	case plane.LastStats:
		o.summaries.measureLast(e)
	case plane.Moved:
		t.with(e.Peer, func(p *person) { p.relayed = false })
	case plane.Checkpoint:
		t.checkpoint(e)
	case plane.Shedding:
		layers := o.media.Layers()
		o.log.Info("shedding has changed how many layers are forwarded", "layers", layers)
		o.demands.limit(layers)
	case plane.Talking:
		if o.talkers.hear(e) {
			o.views.hear(e.Tracks)
		}
	case plane.Notice:
		o.noticed(e)
	case plane.Precopied:
		o.outgoing.precopied(e.Parts)
	case plane.Exported:
		o.outgoing.exported(e.Parts)
	case plane.Heard:
		o.outgoing.stopIfDeserted(e.At)
	case plane.Failed:
		o.fail(e.Err)
	}
}
