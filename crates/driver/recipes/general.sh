# For a package that has no recipe: all of it, as its own build system has it. A cached wheel might be another compiler's.
# These would take the place of the flags that Python was built with.
unset CFLAGS CXXFLAGS
[ -z "$(find . -name Cargo.toml)" ] || with_rust="cargo farside exec --"
${with_rust-} python -m pip install --no-deps --no-cache-dir --no-compile --target "$OUT" .
