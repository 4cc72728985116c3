// Package hugepage has the Go heap grow into huge pages where Linux gives them
// only on request. A process that touches another client's state for each
// packet then misses the TLB far less.
package hugepage
