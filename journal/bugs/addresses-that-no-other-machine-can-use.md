# IPv6 hosts gave bad URLs, and a name could be advertised as loopback

**Status:** mended.

- **Found by:** a test from outside, and reading.
- **How it showed:** `make-config` wrote `https://::1:2379`. On Debian a machine's own name means 127.0.1.1, which `--advertise NAME:7400` then listed.
- **Cause:** neither was checked.
- **Fix:** `make-config` adds brackets, and refuses a host with a port. `--advertise` refuses a name, other than `localhost`, that means a loopback address.
- **Test:** `make_config_takes_ipv6…` in `deployment.rs`, and `a_name_for_loopback…` in `crates/cli/src/values.rs`.
- **Cost:** none.
