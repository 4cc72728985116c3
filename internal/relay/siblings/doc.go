// Package siblings lets the processes that share a port on one Linux machine take a frozen one out of it.
//
// The kernel gives every socket of a port its part of the clients, whether or not anybody reads it. So each process hands the others
// copies of its sockets, over a Unix socket, and then sends heartbeats there. Whoever misses those withdraws the sockets, and says so.
// Only a process that runs and serves the port can do that, so a lone one keeps its port, and so do all when the whole machine stalls.
package siblings
