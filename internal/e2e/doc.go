// Package e2e holds tests that put Go clients through a cluster of real
// processes. Each one also audits the packets: no SRTP index is used twice,
// every slot's sequence rises across epochs, and every frame decodes.
package e2e
