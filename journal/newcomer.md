# What a newcomer meets

**A bare machine.** On 68ecf41's tree, `make test` passed in a root fresh from `debootstrap --variant=minbase bookworm` with only `make` and `sudo`
added, as an ordinary user with a soft limit of 1,024 files. `make demo` had passed there a few commits earlier. They installed their
packages, and announced the one security setting that they changed. The demo took 7 minutes with its build, on eight busy cores at idle
priority, and the tests 14 on sixteen. Rust 1.95 and the crates were put there beforehand, as that root could not fetch them. So the
script's installation of rustup has not been tried.

`make packages` and `make demo` passed again in such a root on 2b36ded, as root and with Rust provided as before. A second bare root got only the two Debian
packages, the wheel, etcd and CMake. There the guides to CMake and to rehearsing ran as written, and so did a rehearsal of a Python job from the wheel.
`-fopenmp` failed to link, so the compiler's package now recommends `libomp-22-dev`.

**The report is tested in Chromium,** by a script that measures the page as it is laid out: nothing cut off, overlapping, faint or fetched,
and bars as long as their figures, at two widths and in the dark. Comparing screenshots was the alternative; they change with every
font and release. The price is a download of about 90 MB and its libraries, which only `make test` makes, and only where there is no Chromium.

**The alerts** were checked once by hand with `promtool` 2.42: the rules parse, and all seven fire on made-up series. The tests check only that
their metrics exist, for Debian's `promtool` comes with a server that starts itself.
