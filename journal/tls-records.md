# TLS's records without rustls's buffers

TLS added 5, 4 and 5 s to the three core jobs' 17.3, 9.2 and 19.6 s. A profile gave under half of its processor time to the cipher. The rest was two copies to
send and three to receive, an allocation or more for each record, and system calls of 64 KiB.

One thread writes and reads both ends of TCP connections over loopback, on a busy Zen 5. Microseconds of processor time for one message, both ends and the kernel
together; three alternating runs, each the best of 150 short series. "Cold" goes through 256 MiB of source and destination.

| | 4 KiB | 32 KiB, cold | 256 KiB | 256 KiB, cold |
|---|---|---|---|---|
| In the clear | 7.1-8.2 | 12-16 | 36-43 | 70-83 |
| rustls's buffered interface, as before | 8.8-11.6 | 28-29 | 152-172 | 173-226 |
| Its unbuffered interface | 8.5-11.2 | 24-28 | 116-149 | 140-157 |
| **Our own records** | 7.6-9.5 | 20-24 | 99-113 | 127-146 |

The unbuffered interface is the commit titled "Try records by rustls's unbuffered interface". Despite its name it allocates for each record, and copies it twice each way.
