package main

import (
	"context"
	"errors"
	"log"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// trouble logs whatever keeps media from the files, since the client itself only keeps trying.
type trouble struct {
	wasUp, wasDown atomic.Bool
}

func (t *trouble) watch(cfg *client.Config) {
	dials := &rate.Sometimes{Interval: 10 * time.Second}
	cfg.Dial = func(ctx context.Context, url string) (client.Conn, error) {
		conn, err := client.DialWebSocket(ctx, url, nil)
		if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
			dials.Do(func() { log.Print("still trying: ", err) })
		}
		return conn, err
	}
	cfg.OnMediaState = func(err error) {
		if err != nil {
			t.wasDown.Store(true)
			log.Print("nothing is being recorded: ", err)
		} else if t.wasUp.Store(true); t.wasDown.Swap(false) {
			log.Print("media is back")
		}
	}
	cfg.OnWaiting = func(waiting *signalpb.Waiting) {
		if waiting != nil {
			log.Print("waiting: ", waiting.Message)
		}
	}
	cfg.OnWaitingRoom = func() { log.Print("waiting to be admitted") }
	cfg.OnPaused = func(tracks []uint32) { log.Print("tracks that are paused for lack of bandwidth: ", tracks) }
}

// verdict is an error if the worker was out of reach from first to last.
func (t *trouble) verdict() error {
	if t.wasDown.Load() && !t.wasUp.Load() {
		return errors.New("nothing was recorded, since there was never a media connection")
	}
	return nil
}
