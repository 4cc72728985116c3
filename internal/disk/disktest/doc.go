// Package disktest damages files for tests and, on Linux, gives them disks that are slow or can be filled.
package disktest
