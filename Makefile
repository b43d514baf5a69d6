# make build     the tools, in target/release
# make demo      the nightly jobs on a local cluster, with their slowdowns
# make quick     after each change: lints, unit tests, short end-to-end tests and the core jobs' counts
# make test      lints and every test, side by side
# make lint      formatting and lints alone, for Rust, Python and the documents' links
# make soak      the long checks; SOAK='--shard 3/8' does one machine's share, and SOAK='checker fuzz' some parts
# make regress   compares the corpus with its records; REGRESS='--quick' for counts alone, REGRESS='--core --record' to rewrite those of `make quick`
# make bench     measures, and writes the tables of docs/reference/performance.md (over an hour; 32 cores, 128 GiB); BENCH=small needs 8 cores
# make packages  Debian packages and a Python wheel, in target/packages
# make install   the tools, under PREFIX; `make uninstall` removes them
#
# Each first installs what is missing, and says so.

PREFIX ?= $(if $(filter 0,$(shell id -u)),/usr/local,$(HOME)/.local)
TOOLS = target/release
# As old as the latest `make build`.
BUILT = $(TOOLS)/built
HOME_OF_TOOLS = $(DESTDIR)$(PREFIX)/lib/farside
PROGRAMS = farside farside-cc farside-ld farside-tune cargo-farside
COMMANDS = farside farside-cc farside-c++ cargo-farside
# Other names of farside-cc. For link-time optimisation, CMake wants the last two beside the compiler.
ALIASES = farside-c++ farside-llvm-ar farside-llvm-ranlib
COMPLETIONS = $(DESTDIR)$(PREFIX)/share/bash-completion/completions/farside
# It lets gdb run the script that the runtime library carries. Each prefix has a file of its own, and only root can write one.
GDB_SETTINGS = $(DESTDIR)/etc/gdb/gdbinit.d/farside$(subst /,-,$(PREFIX)).gdb
GDB_TRUST = add-auto-load-safe-path $(PREFIX)/lib/farside/libfarside_runtime.so

# Make and the shell would split such a path, and `uninstall` would delete what its first word names.
ifneq ($(filter install uninstall,$(MAKECMDGOALS)),)
ifneq ($(words $(HOME_OF_TOOLS)),1)
$(error PREFIX and DESTDIR may have no blanks, but are "$(PREFIX)" and "$(DESTDIR)". Give another PREFIX)
endif
endif

# In every check, a rewrite that does not verify fails `farside tune`.
quick test soak regress: export STRICT_FARSIDE_REWRITES = 1

# Runs a command with a rustc whose LLVM the pass can read.
WITH_RUST = scripts/with-rust

.PHONY: build demo quick test lint soak regress bench packages install uninstall clean prerequisites browser nextest userfaultfd

build: prerequisites
	$(WITH_RUST) cargo build --release --workspace --exclude farside-e2e --target-dir target
	for name in $(ALIASES); do ln -sf farside-cc $(TOOLS)/$$name; done
	@touch $(BUILT)

demo: build userfaultfd
	$(WITH_RUST) scripts/demo

# Clippy has a folder of its own, or it would wait for cargo's lock while the tests are built.
lint: prerequisites
	$(WITH_RUST) cargo fmt --all --check
	scripts/module-cycles
	scripts/broken-links
	scripts/lint-python
	$(WITH_RUST) cargo clippy --workspace --all-targets --target-dir target/clippy -- -D warnings

quick test: browser nextest userfaultfd
	$(WITH_RUST) scripts/run-checks $@

soak: build userfaultfd
	$(WITH_RUST) tests/soak $(SOAK)

regress: build userfaultfd
	$(WITH_RUST) bench/regress $(REGRESS)

bench: build userfaultfd
	@scripts/prerequisites --benchmarks
	$(WITH_RUST) bench/publish $(BENCH)

packages: build
	scripts/make-packages target/packages

# The tools find each other, the runtime and the header beside their own files, so all lie in one folder.
# Under sudo it builds nothing, for that would leave files of root's in target/: run `make build` first.
install: $(if $(SUDO_USER),,build)
	@[ -e $(BUILT) ] && [ -z "$$(find crates Cargo.toml Cargo.lock -type f -newer $(BUILT))" ] || \
	{ echo "The sources are newer than what was built. Run \`make build\` first, without sudo." >&2; exit 1; }
	install -d $(HOME_OF_TOOLS)/include $(DESTDIR)$(PREFIX)/bin $(dir $(COMPLETIONS))
	install $(addprefix $(TOOLS)/,$(PROGRAMS) libfarside_runtime.so) $(HOME_OF_TOOLS)
	install -m 644 crates/runtime/include/*.h $(HOME_OF_TOOLS)/include
	for name in $(ALIASES); do ln -sf farside-cc $(HOME_OF_TOOLS)/$$name; done
	ln -sf $(addprefix ../lib/farside/,$(COMMANDS)) $(DESTDIR)$(PREFIX)/bin
	$(TOOLS)/farside completions bash > $(COMPLETIONS)
	@if (mkdir -p $(dir $(GDB_SETTINGS)) && echo '$(GDB_TRUST)' > $(GDB_SETTINGS)) 2> /dev/null; \
	then echo "Wrote $(GDB_SETTINGS), so that gdb loads Farside's script."; \
	else echo "To debug jobs, add this line to ~/.gdbinit: $(GDB_TRUST)"; fi
	@echo "Installed $(COMMANDS) in $(PREFIX)/bin. Next: farside doctor"

uninstall:
	rm -rf $(HOME_OF_TOOLS)
	rm -f $(addprefix $(DESTDIR)$(PREFIX)/bin/,$(COMMANDS)) $(COMPLETIONS) $(GDB_SETTINGS)

clean:
	rm -rf target

prerequisites:
	@scripts/prerequisites

browser: prerequisites
	@scripts/prerequisites --browser

nextest: prerequisites
	@scripts/prerequisites --nextest

userfaultfd:
	@scripts/allow-userfaultfd
