package logfile

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
)

// A batch is sealed by its writer, and stays so on every link and disk until it is applied.
// The seal follows the batch: the index through which the log may be trimmed, and a CRC-32C of both.
const sealSize = 8 + crc32.Size

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Seal returns the data of an entry that holds a batch.
func Seal(batch []byte, trimmed uint64) []byte {
	data := binary.BigEndian.AppendUint64(append(make([]byte, 0, len(batch)+sealSize), batch...), trimmed)
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// IsBatch tells batches from the entries that Raft writes for itself.
func IsBatch(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0
}

// Unseal checks an entry, and returns its batch, or nil if it is no batch.
func Unseal(entry *raftpb.Entry) ([]byte, error) {
	if !IsBatch(entry) {
		return nil, nil
	}
	data := entry.GetData()
	end := len(data) - crc32.Size
	if len(data) < sealSize || crc32.Checksum(data[:end], castagnoli) != binary.BigEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("%w: the checksum of batch %d is wrong", ErrDamaged, entry.GetIndex())
	}
	return data[: len(data)-sealSize : len(data)-sealSize], nil
}

// TrimmedBy returns the index through which an entry lets the log be trimmed, or 0.
func TrimmedBy(entry *raftpb.Entry) uint64 {
	if data := entry.GetData(); IsBatch(entry) && len(data) >= sealSize {
		return binary.BigEndian.Uint64(data[len(data)-sealSize:])
	}
	return 0
}
