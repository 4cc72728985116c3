package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/lanternwork/lantern/internal/recorder"
	"github.com/lanternwork/lantern/internal/recorder/storage"
)

type recorderCommand struct {
	Name        string   `required:"" help:"A name for logs, which the admin API shows too."`
	Gateway     []string `required:"" placeholder:"URL" help:"The gateways, or their load balancer, such as https://meet.example.com."`
	TokenKeys   string   `required:"" placeholder:"FILE" help:"The file recorder/token.keys from 'lantern credentials init'. A changed file is picked up."`
	Capacity    uint16   `placeholder:"N" help:"How many recordings to take at once. The default is one for each core. Beside each, it takes 8 that have a single track."`
	StreamHosts []string `default:"*" placeholder:"HOST" help:"The servers that apps may stream to, such as *.youtube.com, or none. The default is any."`
	Ops         string   `placeholder:"HOST:PORT" help:"Where to serve /livez, /readyz, /metrics and profiles."`

	storageFlags `embed:""`
}

// storageFlags are shared by the commands that make a recording's files.
type storageFlags struct {
	Storage string `required:"" placeholder:"DIR|s3://BUCKET/PREFIX" help:"Where recordings go. All of a cluster's recorders must share it."`
	FFmpeg  string `name:"ffmpeg" default:"ffmpeg" nonempty:"" placeholder:"PROGRAM" help:"Version 5.1 or later, with libx264. The format tracks needs none."`

	bucketFlags `embed:""`
}

// bucketFlags say how to reach a place that begins with s3://.
type bucketFlags struct {
	S3Endpoint    string `name:"s3-endpoint" placeholder:"URL" help:"The bucket's server, such as https://s3.eu-west-1.amazonaws.com."`
	S3Region      string `name:"s3-region" placeholder:"REGION" help:"The bucket's region. By default the endpoint's name, or else its server, says."`
	S3Credentials string `name:"s3-credentials" placeholder:"FILE" help:"Holds the access key, as ~/.aws/credentials does. The default is AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."`
}

// webURL returns nil unless a text is an http or https URL with no password in it.
func webURL(text string) *url.URL {
	if u, err := url.Parse(text); err == nil && u.Host != "" && u.User == nil && (u.Scheme == "http" || u.Scheme == "https") {
		return u
	}
	return nil
}

// check reads no file.
func (c *recorderCommand) check() error {
	found := []error{checkName(c.Name), checkGiven("--gateway", strings.Join(c.Gateway, "")), checkGiven("--token-keys", c.TokenKeys), c.checkStorage(), checkOps(c.Ops)}
	if _, err := recorder.ParseStreamHosts(c.StreamHosts); err != nil {
		found = append(found, fmt.Errorf("--stream-hosts: %w", err))
	}
	for _, gateway := range c.Gateway {
		if webURL(gateway) == nil {
			found = append(found, fmt.Errorf("--gateway: %q must start with http:// or https://", gateway))
		}
	}
	return mistakes(found...)
}

func (c *storageFlags) checkStorage() error {
	if err := c.checkPlace(c.Storage); err != nil {
		return fmt.Errorf("--storage: %w", err)
	}
	return checkGiven("--storage", c.Storage)
}

func (c *storageFlags) storage() (storage.Storage, error) { return c.open(c.Storage) }

func (f *bucketFlags) checkPlace(place string) error {
	switch endpoint, bucket := webURL(f.S3Endpoint), strings.HasPrefix(place, "s3://"); {
	case bucket && (endpoint == nil || strings.Trim(endpoint.Path, "/") != ""):
		return errors.New("a bucket needs --s3-endpoint, as http://HOST or https://HOST")
	case !bucket && (strings.Contains(place, "://") || f.S3Endpoint+f.S3Region+f.S3Credentials != ""):
		return errors.New("it must be s3://BUCKET/PREFIX, or else a folder with no --s3 flags")
	}
	return nil
}

func (f *bucketFlags) open(place string) (storage.Storage, error) {
	place, isBucket := strings.CutPrefix(place, "s3://")
	if !isBucket {
		folder, err := filepath.Abs(place)
		return storage.Folder(folder), err
	}
	cfg := storage.BucketConfig{Endpoint: webURL(f.S3Endpoint), Region: f.S3Region, CredentialsFile: f.S3Credentials}
	cfg.Bucket, cfg.Prefix, _ = strings.Cut(place, "/")
	return storage.NewBucket(cfg)
}

func (c *recorderCommand) Run(ctx context.Context) (err error) {
	if err := c.check(); err != nil {
		return err
	}
	cfg := recorder.Config{Name: c.Name, Gateways: c.Gateway, FFmpeg: c.FFmpeg, Capacity: cmp.Or(int(c.Capacity), runtime.GOMAXPROCS(0)), Ops: c.Ops}
	if cfg.StreamHosts, err = recorder.ParseStreamHosts(c.StreamHosts); err != nil {
		return err
	}
	if cfg.Key, err = keyFile("--token-keys", c.TokenKeys); err != nil {
		return err
	}
	if cfg.Storage, err = c.storage(); err != nil {
		return err
	}
	return recorder.Run(ctx, cfg)
}
