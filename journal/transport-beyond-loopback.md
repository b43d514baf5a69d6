# The core jobs beyond loopback

**The problem.** Loopback has packets of 64 KiB and no device, and our figures must not rest on that.

`bench/slowdown --namespaces` puts the job and each lender in a network namespace of its own, joined by a bridge and veth pairs with an MTU of 1,500. `--tls` encrypts.
These are 4 GiB with 8% local, 4 threads and `--lenders 4`, on a virtual machine of 8 cores, on 1362562 or shortly before. They are medians of three, with the range, which is wide there.

| Options | `join` | `rollup` | `pagerank` | Lenders' processor time, over the all-local job's |
|---|---|---|---|---|
| none: loopback | 1.28x (0.96-1.39) | 1.16x (1.05-1.47) | 1.47x (1.29-1.75) | 0.7, 1.0, 1.0 |
| `--namespaces` | 1.28x (1.08-1.60) | 1.34x (1.30-1.52) | **1.62x** (1.40-1.97) | 1.0, 1.2, 1.1 |
| `--tls` | **1.62x** (1.26-1.78) | **1.61x** (1.59-2.33) | **2.26x** (1.76-2.45) | 1.2, 1.5, 1.5 |
| `--namespaces --no-offloads`, one run | **3.7x** | **5.1x** | **8.2x** | 2.9, 4.5, 6.0 |

All outputs were right. In every row the jobs read 10, 14 and 22 GB, and wrote 9, 9 and 16-17 GB.

**Farside needs a card that segments and coalesces TCP packets,** as server cards do by default. A veth pair acts as such a card, and hands packets of 64 KiB over whole whatever its MTU, so the second row says less than it seems to.
In the last row every 1,500 bytes cross the kernel's stack and the bridge on their own, on the cores of the job and the lenders. A real link lies between the two.
