# TLS's records without rustls's buffers

TLS added 5, 4 and 5 s to the three core jobs' 17.3, 9.2 and 19.6 s. A profile gave under half of its processor time to the cipher. The rest was two copies to
send and three to receive, an allocation or more for each record, and system calls of 64 KiB. The limit is the cipher once over each byte, and no more system calls than in the clear.

## Who makes the records

One thread writes and reads both ends of TCP connections over loopback, on a busy Zen 5. Microseconds of processor time for one message, both ends and the kernel
together; three alternating runs, each the best of 150 short series. "Cold" goes through 256 MiB of source and destination.

| | 64 B | 4 KiB | 32 KiB, cold | 256 KiB | 256 KiB, cold |
|---|---|---|---|---|---|
| In the clear | 7.4-8.5 | 7.1-8.2 | 12-16 | 36-43 | 70-83 |
| rustls's buffered interface, as before | 7.5-8.7 | 8.8-11.6 | 28-29 | 152-172 | 173-226 |
| Its unbuffered interface | 7.4-8.3 | 8.5-11.2 | 24-28 | 116-149 | 140-157 |
| **Our own records** | 6.8-8.1 | 7.6-9.5 | 20-24 | 99-113 | 127-146 |

The cipher alone takes 51 to 59 µs for 256 KiB at both ends. So the limit is about 90, and we are within a tenth to a quarter of it.

- **The unbuffered interface** of rustls 0.23.49 is the commit titled "Try records by rustls's unbuffered interface". Despite its name it allocates for each record, and copies it twice each way.
  It lost every pair from 4 KiB up, though by only 6% in the closest. That is with the C library's allocator; a job's takes a lock and changes stacks for each block.
- **rustls 0.24** seals into the caller's vector and should come close to ours. It exists only as `0.24.0-dev.4`, so it was read and not built. **Try it when it is released:** it could replace `keys.rs`.
- **Our own.** rustls does the handshake and derives every key, by the interface that it has for the kernel's TLS. We frame records and call ring. The wire is unchanged.

### What that gained

| | Clear | Before | After |
|---|---|---|---|
| `pagerank`, 1 GiB in 480 MiB: the job's sends and receives | 26k | 62k | 26k |
| The same in 82 MiB, 8 threads, 120 lenders, about 1,000 connections: the local heap and the keys at their peak, MiB | 9.0 | 44.7 | 12.8 |
| What it read then, GB | 6.4 | 9.3 | 6.4 |
| `rollup`, 256 MiB in 48 MiB, 4 lenders: the same memory | 2.5 | 3.8 | 2.6 |
| `pagerank`, 1 GiB, 60 lenders: copies, allocator and transport over the cipher's time; job, lenders | | 1.6, 1.6 | 0.9, 0.9 |

These are single runs. The memory leaves out the borrowed buffers, which are 0.1 MiB a thread at these budgets. The last row includes what the clear spends there too, which is 0.3 to 0.4.
So the tunnels' memory did cost a job its lines, as suspected: 36 MiB of a budget of 82, and now under 4.

At full size on a quiet Zen 3, with 120 lenders and a kill; seconds, three runs each:

| | `join` | `rollup` | `pagerank` |
|---|---|---|---|
| Before | 22.7, 20.8, 20.5 | 10.9, 11.1, 10.9 | 22.4, 22.0, 20.8 |
| After | 24.5, 20.0, 19.8 | 10.6, 9.8, 9.8 | 23.1, 22.5, 19.9 |

Only `rollup` gains beyond the noise, a tenth. `pagerank`'s own loop drifted by a quarter with the host's memory.

## The buffers

A record is sealed or opened in a buffer of 288 KiB that is borrowed for one call.

| Option | Against it |
|---|---|
| One for each connection | A job has over a thousand. |
| One for each thread | A destructor on the program's threads, and a program may have thousands. |
| Seal again what a full socket has not taken, and keep nothing | It would use a nonce twice, on the caller's word that the bytes are the same. |
| **Spare buffers in slots, the core's own first; a full socket's tunnel keeps a copy of the rest** | That copy can be a whole line. |

Batches of 4 records took 115-132 µs for 256 KiB, and of 17 took 97-104. But a small budget cannot spare a line for each thread. So a batch is half the job's send buffer, which makes it
6 records at the least and a whole line from a budget of about 440 MiB. While full sockets hold back over 4 MiB in a process, batches are 4 records, as they always were before.

A read asks the kernel for one record more than its reader has room for. Less would take a second call for the record in which the room ends, and more would have to be kept.

## The cipher stays ring's

Nanoseconds to seal and to open 16 KiB in place, on Zen 5. A warm copy takes 150 to 210.

| | With AVX-512 | Without |
|---|---|---|
| **ring 0.17**, VAES in 256 bits | 1,650-1,850 / 1,540-1,810 | the same |
| aws-lc-rs 1.20, also from one buffer to another | 890 / 890-1,020 | 3,150 / 3,110 |
| graviola 0.4 | 1,110-1,260 / 940-1,020 | not measured; it has no VAES there |
| aes-gcm 0.11, as built by default | 5,800 | not measured |

aws-lc would halve the cipher and need no copy where there is AVX-512, and double it on Zen 3. So we would need both libraries and a choice between them. It also puts its keys where C's `malloc` says,
outside the memory that forked children find wiped, and takes minutes to build. graviola calls itself very new. The cipher is 3 to 5% of the job's cores and 4 to 13% of the lenders', so either would gain 2% of a job on some machines.

## A wrong guess: `rep movsb`

The lenders on Zen 3 spent more in `memmove` than in decrypting, and the C library copies over 2 KiB by an instruction that is slow there when misaligned. The commit titled
"Copy TLS's text in pieces that the C library moves by vectors" avoids it. `memmove` fell from 10.3 to 8.9% of the lenders' cores while `rollup` generated, and the clock did not move: 2.49 and 2.24 s against 2.28.
On Zen 5 it was 4 to 5% slower on warm lines. The likelier cause is that 120 lenders share 16 cores, and find their buffers cold.

## What was not built

- **No staging copy.** ring works only in place. A read could land in its destination and be shifted down by `open_within`, but the reader's memory would hold sealed bytes beyond what it was told, and a write would
  still copy. Both copies are about 8 µs of the 100 above; in `pagerank`, 1% of the job's time and 3% of the lenders'. In a phase that only writes they are up to a tenth of the lenders' cores, which makes the read the next thing to try.
- **The CRC and the cipher in one pass.** That needs a cipher of our own. The CRC is a sixth of the cipher on warm bytes, and they are warm: it runs on the same 256 KiB just before or after.
- **Anything for small messages.** 41 bytes take 0.12 µs to seal, beside 7 to 30 µs in the kernel. They allocate nothing now. Fewer of them is the only cure.
- **Cheaper handshakes.** One takes about 0.5 ms at both ends together, against 0.04 in the clear: half for the curves, and much of the rest for faults in its two fresh stacks. 1,300 of them are 0.2% of a job's processor time, so
  a kept stack, which would have to be wiped, is not worth having. The caller's last message and its first words now go in one send, and a lender derives its identity only once it knows whose key the caller has. How long threads wait for handshakes was not measured.

## What stands in the way

At full size on Zen 3, `rollup` now takes 9.9 s against 9.1 in the clear, and `pagerank`'s build 9.4 against 7.7. That build's user time is 85 core-seconds against 67 for the job, and 63 against 36 for the lenders.
A byte that is read passes the cipher twice, and one that is written four times, so 75 GB of the job's traffic are 150 to 300 GB for the cipher. At 0.15 s each that is from half to all of those 45 s, and the copies are the likely rest.
What is left to gain is mostly in moving fewer bytes.

## How it is tested

[The tests](../crates/transport/src/tls/tests/mod.rs) put stock rustls at the other end, in both roles: splits at every byte, renewals from both ends, full sockets, a change to every byte, replays, alerts, padding, and records
that only a holder of the key could forge. `tests/fuzz` has the target `tls`, which found nothing in 830,000 inputs. Of twelve faults that were put in on purpose, the tests missed one, a renewal's length in what counts as taken; it has a test now.

A surprise: the old tunnel shortened the slices that its reader passed in, which no socket does. No caller minded, but the benchmark above did.
