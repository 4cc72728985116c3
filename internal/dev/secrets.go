package dev

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/disk"
)

const credentialsDir, webhookSecretFile = "credentials", "webhook.secret"

// openSecrets returns a folder with a cluster's credentials and a webhook secret. That of a
// chosen port is kept, so that tokens and an app's settings outlast a restart.
func openSecrets(port uint16) (dir string, remove func(), err error) {
	remove = func() {}
	if port == 0 {
		dir, err = os.MkdirTemp("", "lantern-dev-")
		remove = func() { _ = os.RemoveAll(dir) }
	} else if dir, err = os.UserCacheDir(); err == nil {
		dir = filepath.Join(dir, "lantern", fmt.Sprint("dev-", port))
	}
	if err != nil {
		return "", nil, err
	}
	// The secret is written last, so a folder without it was left half made.
	secret := filepath.Join(dir, webhookSecretFile)
	if _, err = os.Stat(secret); errors.Is(err, fs.ErrNotExist) {
		if err = errors.Join(os.RemoveAll(filepath.Join(dir, credentialsDir)), credentials.Init(filepath.Join(dir, credentialsDir))); err == nil {
			err = disk.Replace(secret, []byte(rand.Text()+"\n"))
		}
	}
	if err != nil {
		remove()
	}
	return dir, remove, err
}
