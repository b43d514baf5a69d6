# The tests have TLS

## The problem

Between machines a lender uses TLS, and on loopback it does not. All tests run on loopback, so only about ten had what every user has. [A writer that broke its own connections](bugs/tls-job-breaks-its-own-connections.md) passed all 2,020.

## Options

| Option | Outcome |
|---|---|
| TLS on loopback too, for users | Not chosen: it would change what a playground measures, and protect nothing |
| Every test twice | Not chosen: twice the time, for a path that few users take |
| TLS unless a test asks for the clear | **Chosen** |

The end-to-end tests, the open bugs and the checker set `FARSIDE_TLS`. The store's and the cache's own lenders have it too. These stay in the clear:

- five tests of the store and two scenarios of the checker, whose proxies tell connections by their handshakes;
- one test of deaths, one of damaged frames and one of garbage at the ports, each beside its twin under TLS; and one job under a kill, a pause and a partition;
- the checker's run that switches TLS on. It now first flips bits and writes garbage, as under TLS the checksums never see those.

## What it found

On its first run, [a read that waited while it held bytes](bugs/tls-read-waits-while-it-holds-bytes.md). No test failed for that: three only took minutes.
