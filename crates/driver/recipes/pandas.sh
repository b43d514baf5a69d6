# A hash table grows in place, where each key that moves kicks out another: a chain of dependent loads, each a round trip.
# Here it grows into new arrays, as one sweep and a scatter. Source that does not take every edit is left as it is.
python - <<'END'
from pathlib import Path

EDITS = {
    "khuint32_t *new_flags = 0;": "khuint32_t *new_flags = 0; khkey_t *old_keys = h->keys; khval_t *old_vals = h->vals;",
    "KHASH_REALLOC(h->keys,": "KHASH_MALLOC(",
    "KHASH_REALLOC(h->vals,": "KHASH_MALLOC(",
    "key = h->keys[j];": "key = old_keys[j];",
    "val = h->vals[j];": "val = old_vals[j];",
    "if (i < h->n_buckets &&": "if (0 &&",
    "if (h->n_buckets < new_n_buckets) {": "{",
    "if (h->n_buckets > new_n_buckets) {": "if (0) {",
    "h->flags = new_flags;": "h->flags = new_flags; KHASH_FREE(old_keys); KHASH_FREE(old_vals);",
    "SCOPE void kh_resize_##name(": "__attribute__((noinline)) SCOPE void kh_resize_##name(",
}
for header in Path("pandas").rglob("khash.h"):
    text = header.read_text()
    if all(text.count(old) == (2 if "REALLOC" in old else 1) for old in EDITS):
        for old, new in EDITS.items():
            text = text.replace(old, new)
        header.write_text(text)
        print("edited", header)
END

# With these lines in place of the generated ones, the loops for all types are siblings.
meson setup build -Dcython_args=--line-directives -Db_ndebug=true --wrap-mode=nodownload
ninja -C build "$@"
cd build && cp --parents "$@" "$OUT"
