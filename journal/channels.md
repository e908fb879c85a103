# Channels on shared sockets

## Problem

A log needs three connections between each pair of its nodes, and two to four from each client. 1,000 logs would need about 25,000 sockets, each with a
TLS handshake, and each message would cost its own system call and wake-up: about 25 µs, against 2 µs for a commit.

## Options

None of the rejected options was built.

| Option | Decision |
|---|---|
| Put the log's number into every message | Rejected. Each state machine uses the end of a connection as a signal, for generations, leases and streams. All would change. |
| HTTP/2 or QUIC streams from a library | Rejected. They copy payload into their own frames, need their own flow control, and bind a stream to one socket and thread. |
| Channels that behave as connections | Chosen. Replicas and client sessions are unchanged, and the simulator runs the same multiplexer. |

A user-space queue for each channel gives fairness only before the kernel. Behind it are up to 10 MB of socket buffers, and a frame of 4 MiB cannot be interrupted.
Fragments and a credit for each channel would bound both, at the price of another copy and a round trip. Instead, a heavy channel leaves the main socket.
That needs a sequence number in each frame, 4 bytes, and the same mechanism lets several threads encrypt one stream ([io-threads.md](io-threads.md)).

No channel has flow control of its own. The receiving transport always reads, and writers, streams and readers already have windows.

## A socket that is silently dead

A state machine closes and reopens its connection after a timeout. With channels that alone would never replace the socket.

| Rule | Why not |
|---|---|
| Close the socket with its last channel | Needed, but not enough: 250 logs time out at different moments, so the count never reaches zero. |
| Periodic probes, and a timeout for the socket | Idle sockets would cost messages, and a paused peer would lose all channels at once, which counts as a failure. |
| Probe when a channel is closed on a silent socket | Chosen. New channels avoid the socket until any frame arrives. Its other channels end by their own timeouts. |

A live but idle socket is avoided for one round trip. That can create a second group, but not an unbounded number, because a new channel takes the oldest responsive one.

Two cases appeared only while writing the tests. A dead bulk socket stalls a heavy channel while the main socket stays busy, so such a channel has its own idle time.
A client with a renewed certificate would reopen its rejected channels on the socket of the revoked one, so a rejection retires a group whose certificate has changed.

## Limits that remain

- Until the first bulk socket has finished its handshake, a heavy channel uses the main socket.
- Heavy channels of one group share its bulk sockets, so one can wait for another's bytes in the kernel.
- The main socket of a dedicated connection can close before the last frames on its bulk sockets have arrived. They are then lost, as with any broken connection.
