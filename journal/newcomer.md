# What a newcomer meets

**A bare machine.** On 68ecf41's tree, `make test` passed in a root fresh from `debootstrap --variant=minbase bookworm` with only `make` and `sudo`
added, as an ordinary user with a soft limit of 1,024 files. `make demo` had passed there a few commits earlier. They installed their
packages, and announced the one security setting that they changed. The demo took 7 minutes with its build, on eight busy cores at idle
priority, and the tests 14 on sixteen. Rust 1.95 and the crates were put there beforehand, as that root could not fetch them. So the
script's installation of rustup has not been tried.

**The report is tested in Chromium,** by a script that measures the page as it is laid out: nothing cut off, overlapping, faint or fetched,
and bars as long as their figures, at two widths and in the dark. Comparing screenshots was the alternative; they change with every
font and release. The price is a download of about 90 MB and its libraries, which only `make test` makes, and only where there is no Chromium.

**The alerts** were checked once by hand with `promtool` 2.42: the rules parse, and all seven fire on made-up series. The tests check only that
their metrics exist, for Debian's `promtool` comes with a server that starts itself.
