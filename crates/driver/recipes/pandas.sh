python pandas_tables.py
python pandas_wheel.py
export CPATH="$PWD${CPATH:+:$CPATH}"

# With these lines in place of the generated ones, the loops for all types are siblings.
meson setup build -Dcython_args=--line-directives -Db_ndebug=true --wrap-mode=nodownload
ninja -C build "$@"
cd build && cp --parents "$@" "$OUT"
