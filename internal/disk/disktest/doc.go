// Package disktest gives tests small disks that they can fill, on Linux.
package disktest
