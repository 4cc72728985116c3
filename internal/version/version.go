// Package version numbers what the servers of a cluster may write and say to each other.
//
// The store commits one version for the cluster. A new cluster starts at Current. One that
// is being upgraded stays at Previous until an operator finishes the upgrade, and until then
// no server writes anything that the previous release cannot read. Rooms use the same numbers.
package version

const (
	// Previous is the version of the last release, which is the oldest that may run beside this build.
	// Data of any earlier version rises to it when it is opened.
	Previous = 4
	// Current is this build's version. It rises when an older build would misread something new.
	Current = 5
)
