package handshake

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"slices"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/prf"
)

// RecordKeys protect a connection's records with AES-128-GCM. Each is a key, and then its salt.
type RecordKeys struct {
	Write, Read []byte
	// Next is above the numbers of the handshake's own records.
	Next uint64
}

// recordKeys reads the state's serialized form, which is the only one to have its secrets.
func recordKeys(state *dtls.State) (RecordKeys, error) {
	const keySize, saltSize, handshakeRecords = 16, 4, 64
	var secrets struct {
		LocalRandom, RemoteRandom [32]byte
		MasterSecret              []byte
		IsClient                  bool
	}
	encoded, err := state.MarshalBinary()
	if err != nil {
		return RecordKeys{}, err
	}
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&secrets); err != nil {
		return RecordKeys{}, err
	}
	client, server := secrets.RemoteRandom[:], secrets.LocalRandom[:]
	if secrets.IsClient {
		client, server = server, client
	}
	all, err := prf.GenerateEncryptionKeys(secrets.MasterSecret, client, server, 0, keySize, saltSize, sha256.New)
	if err != nil {
		return RecordKeys{}, err
	}
	keys := RecordKeys{slices.Concat(all.ServerWriteKey, all.ServerWriteIV), slices.Concat(all.ClientWriteKey, all.ClientWriteIV), handshakeRecords}
	if secrets.IsClient {
		keys.Write, keys.Read = keys.Read, keys.Write
	}
	return keys, nil
}
