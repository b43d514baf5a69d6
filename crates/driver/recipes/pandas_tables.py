"""Edits pandas' hash tables of numbers for far memory.

A table grows in place, where each key that moves kicks out another: a chain of dependent loads, each a round trip. Here it grows
into new arrays, as a sweep and a scatter. And a value lies beside its key if they are as wide, so that one fetch brings both.

Only the keys' places change, and pandas never walks such a table. One of objects keeps pandas' code, as `__hash__` and `__eq__` would see that.

New arrays need more memory than pandas does. So without room for them a table grows in place, and without room for that it raises MemoryError.
"""

import re
from pathlib import Path

MACROS = """
#define kh_has_numbers(h) _Generic(*(h)->keys, int32_t: 1, uint32_t: 1, int64_t: 1, uint64_t: 1, float: 1, double: 1, default: 0)
#define kh_stride(h) (kh_has_numbers(h) && sizeof *(h)->keys == 8 && sizeof *(h)->vals == 8 ? (size_t)2 : (size_t)1)
#define kh_value_at(h, x) (kh_stride(h) == 2 ? (__typeof__((h)->vals))(h)->keys + (size_t)(x) * 2 + 1 : (h)->vals + (x))
#define kh_allocate(h, count, is_map) ((h)->keys = KHASH_MALLOC((count) * kh_stride(h) * sizeof *(h)->keys), \\
    (h)->vals = (is_map) && kh_stride(h) == 1 ? KHASH_MALLOC((count) * sizeof *(h)->vals) : NULL, \\
    (h)->keys && ((h)->vals || !(is_map) || kh_stride(h) == 2))
#define kh_reallocate(array, count) ({ void *moved = KHASH_REALLOC(array, (count) * sizeof *(array)); if (moved) array = moved; moved; })
#define kh_reallocate_all(h, count, is_map) \\
    (kh_reallocate((h)->keys, (count) * kh_stride(h)) && (!(is_map) || kh_stride(h) == 2 || kh_reallocate((h)->vals, count)))
/* Few callers destroy their table after an error, so it is emptied here. None uses it again. */
#define kh_refuse(h) ({ \\
    KHASH_FREE((h)->flags), KHASH_FREE((h)->keys), KHASH_FREE((h)->vals); \\
    memset(h, 0, sizeof *(h)); \\
    const PyGILState_STATE state = PyGILState_Ensure(); \\
    PyErr_NoMemory(); \\
    PyGILState_Release(state); \\
    -1; })
"""

# What takes the place of each unchecked step of pandas' own growth, which then returns -1 if it has raised an error.
CHECKS = {
    r"SCOPE void kh_resize_##name": "SCOPE int kh_resize_in_place_##name",
    r"memset\(new_flags, 0xff,.*?/\* otherwise shrink \*/": (
        "if (!new_flags || (h->n_buckets < new_n_buckets && !kh_reallocate_all(h, (size_t)new_n_buckets, kh_is_map))) {"
        " KHASH_FREE(new_flags); return kh_refuse(h); }"
        " memset(new_flags, 0xff, __ac_fsize(new_n_buckets) * sizeof *new_flags);"
    ),
    r"/\* shrink the hash table \*/.*?\}": "(void)kh_reallocate_all(h, (size_t)new_n_buckets, kh_is_map); }",
    r"\}[\s\\]*\Z": "return 0; }",
}
GROWTH_IN_PUT = r"if \(h->n_buckets > \(h->size << 1\)\).*?/\* expand the hash table \*/"
CHECKED_GROWTH = "if (kh_resize_##name(h, h->n_buckets > (h->size << 1) ? h->n_buckets - 1 : h->n_buckets + 1)) return UINT32_MAX;"

# The stores are a function of their own, in which nothing reads a table. They go downwards: most keys keep their order, and
# rising addresses would be planned as appends, although they leave holes.
RESIZE = """
__attribute__((noinline)) SCOPE void kh_scatter_##name(kh_##name##_t to, kh_##name##_t from, const khuint_t *places, size_t count) {
  if (kh_stride(&to) == 2) {
    for (size_t at = count; at--;) memcpy(to.keys + (size_t)places[at] * 2, from.keys + at * 2, 2 * sizeof(khkey_t));
    return;
  }
  for (size_t at = count; at--;) to.keys[places[at]] = from.keys[at];
  for (size_t at = count; kh_is_map && at--;) to.vals[places[at]] = from.vals[at];
}
__attribute__((noinline)) SCOPE int kh_resize_##name(kh_##name##_t *h, khuint_t buckets) {
  if (!kh_has_numbers(h)) return kh_resize_in_place_##name(h, buckets);
  kroundup32(buckets);
  if (buckets < 4) buckets = 4;
  const khuint_t upper_bound = (khuint_t)(buckets * __ac_HASH_UPPER + 0.5), mask = buckets - 1;
  if (h->size >= upper_bound) return 0;
  kh_##name##_t old = *h, block = {0};
  const size_t length = old.n_buckets < 1 << 17 ? old.n_buckets : 1 << 17;
  khuint32_t *flags = KHASH_MALLOC(__ac_fsize(buckets) * sizeof *flags);
  khuint_t *places = old.size ? KHASH_MALLOC(length * sizeof *places) : NULL;
  if (!kh_allocate(h, buckets, kh_is_map) || !flags || (old.size && !(places && kh_allocate(&block, length, kh_is_map)))) {
    KHASH_FREE(h->keys), KHASH_FREE(h->vals), KHASH_FREE(flags);
    KHASH_FREE(places), KHASH_FREE(block.keys), KHASH_FREE(block.vals);
    *h = old;
    return kh_resize_in_place_##name(h, buckets);
  }
  memset(flags, 0xff, __ac_fsize(buckets) * sizeof *flags);
  h->flags = flags, h->n_buckets = buckets, h->n_occupied = h->size, h->upper_bound = upper_bound;
  if (old.size) {
    for (size_t first = 0; first < old.n_buckets; first += length) {
      size_t count = 0;
      for (size_t from = first; from < first + length; from++) {
        if (__ac_iseither(old.flags, from)) continue;
        khkey_t key = old.keys[from * kh_stride(h)];
        khuint_t hash = __hash_func(key), to = hash & mask, step = __ac_inc(hash, mask);
        while (!__ac_isempty(flags, to)) to = (to + step) & mask;
        __ac_set_isempty_false(flags, to);
        block.keys[count * kh_stride(h)] = key;
        if (kh_is_map) *kh_value_at(&block, count) = *kh_value_at(&old, from);
        places[count++] = to;
      }
      kh_scatter_##name(*h, block, places, count);
    }
    KHASH_FREE(places), KHASH_FREE(block.keys), KHASH_FREE(block.vals);
  }
  KHASH_FREE(old.flags), KHASH_FREE(old.keys), KHASH_FREE(old.vals);
  return 0;
}
"""

DECLARATIONS = """
cdef extern from *:
    size_t kh_stride(const void *) nogil
    size_t *kh_value_at(const void *, size_t) nogil
"""


def replace_once(text: str, pattern: str, new: str) -> str:
    text, count = re.subn(pattern, lambda _: new, text, flags=re.DOTALL)
    assert count == 1, pattern
    return text


def with_checks(own: re.Match[str]) -> str:
    """pandas' own growth, checked, and followed by ours."""
    text = own[0]
    for pattern, new in CHECKS.items():
        text = replace_once(text, pattern, new)
    return text + RESIZE.replace("\n", " \\\n")


LIBS = Path("pandas/_libs")
header = next(LIBS.rglob("khash.h"))
resize = r"SCOPE void kh_resize_##name\(.*?kick-out.*?(?=SCOPE khuint_t kh_put_##name)"
text, resizes = re.subn(resize, with_checks, header.read_text(), flags=re.DOTALL)
text = replace_once(text, GROWTH_IN_PUT, CHECKED_GROWTH)
# So a caller's test for an error is made only after a growth.
text = replace_once(text, r"return x;", "__builtin_assume(x != UINT32_MAX); return x;")
ours = [path for name in ("hashtable", "join", "algos", "groupby") for kind in ("pyx", "in") for path in LIBS.glob(f"{name}*.{kind}")]
# The modules that are not rebuilt must not look inside a HashTable. The parser has tables of its own.
others = [path for path in LIBS.rglob("*.p[xy][xi]*") if path not in ours and path.stem != "parsers"]
assert resizes == 1 and not any(re.search(r"\bkh_\w+\(|\.table\b", path.read_text()) for path in others if "khash" not in path.name)

text = re.sub(r"(h|\(h\))->vals\[(\w+)\]", r"*kh_value_at(h, \2)", text)
header.write_text(MACROS + re.sub(r"->keys\[(\w+)\]", r"->keys[(\1) * kh_stride(h)]", text))
for path in {*LIBS.glob("khash*.px*"), *ours}:
    declared = r"(kh_{}_(?!str_starts)[\w{{}}]+\(kh_[\w{{}}]+_t\*.*\))"
    text = re.sub("void " + declared.format("resize"), r"int \1 except -1", path.read_text())
    path.write_text(re.sub(declared.format("put"), r"\1 except 0xFFFFFFFF", text))
for path in ours:
    text = re.sub(r"([\w.]+)\.vals\[(\w+)\]", r"kh_value_at(\1, \2)[0]", path.read_text())
    text = re.sub(r"([\w.]+)\.keys\[(\w+)\]", r"(\1.keys + \2 * kh_stride(\1))[0]", text)
    assert not re.search(r"\.(keys|vals)\[", text), path
    path.write_text(text + DECLARATIONS * (path.suffix == ".pyx"))
print("edited", header)
