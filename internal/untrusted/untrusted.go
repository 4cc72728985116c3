// Package untrusted decodes messages from clients. A bound on a message's bytes is no bound on its
// memory, since two bytes on the wire can stand for an empty message that takes hundreds. It is pure.
package untrusted

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// A message may have maxWeight fields, where each nested message counts as messageWeight. That is about 1 MiB when it is decoded.
	maxWeight, messageWeight, weightSize = 1 << 16, 8, 16
	// A field takes at least this many bytes.
	leastFieldSize = 2
)

// ErrTooManyParts is for a message that is not decoded.
var ErrTooManyParts = errors.New("a message may have 65,536 fields at most, where each nested message counts as 8")

// Unmarshal is [proto.Unmarshal] within a bound on memory. It drops unknown fields, which would otherwise be kept outside every limit.
func Unmarshal(encoded []byte, m proto.Message) error {
	mayBeHeavy := len(encoded)/leastFieldSize*messageWeight > maxWeight
	if mayBeHeavy && spend(maxWeight, encoded, m.ProtoReflect().Descriptor()) < 0 {
		return ErrTooManyParts
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, m)
}

// Size estimates the bytes that a message takes once it has been decoded into m.
func Size(encoded []byte, m proto.Message) int {
	return len(encoded) + weightSize*(maxWeight-spend(maxWeight, encoded, m.ProtoReflect().Descriptor()))
}

// spend returns what a message's fields leave of a weight. It stops once that is below zero, or at a field that the decoder will reject.
func spend(left int, encoded []byte, of protoreflect.MessageDescriptor) int {
	for len(encoded) > 0 && left >= 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break
		}
		if field := of.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagSize:])
			left = spend(left-messageWeight, nested, field.Message())
		} else {
			left--
		}
		encoded = encoded[size:]
	}
	return left
}
