# A secret with a byte order mark was another secret

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the same secret, saved with a byte order mark, split the cluster. So did UTF-16, and Windows' line ends within a secret of two lines. Certificates and `cluster.env` failed without naming the cause, and a secret in a pipe was called empty.
- **Cause:** the key came from the file's bytes, less ASCII white space. Each command read the file several times.
- **Fix:** [text is decoded](../../crates/wire/src/text.rs) before it is used, and each file is read once. Values lose a shell's carriage return. A shell or systemd drops the first line of a `cluster.env` with a mark, so there the message names that cause. Signatures by the key of the very bytes are still accepted, as a cluster may always have had such a file.
- **Test:** the first four of `input.rs`. All but the one with an entry of 0.3.0 were seen to fail without the fix.
- **Cost:** such a file gives a new key, at an upgrade that could not roll anyway.
- **Not chosen:** keeping the key, and only explaining a mismatch. A machine with the clean copy could not have named the cause.
