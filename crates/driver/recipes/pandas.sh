python pandas_tables.py

# Where a rank goes depends on the values before it, so nothing can run ahead. This puts the values in order first, and the ranks back afterwards.
python - <<'END'
import re
from pathlib import Path

algos = Path("pandas/_libs/algos.pyx")
algos.write_text(re.sub(
    r"(    with nogil:\n        rank_sorted_1d\(\s+out,\s+grp_sizes,\s+lexsort_indexer,\s+masked_vals_memview,\s+mask,[^)]*\)\s+)return np.asarray\(out\)",
    r"""    places, lexsort_indexer = lexsort_indexer, np.arange(N)
    masked_vals_memview, mask = masked_vals.take(places), np.take(mask, places)
    if check_labels:
        labels = np.take(labels, places)
\1ranks = np.empty(N)
    ranks[places] = out
    return ranks""",
    algos.read_text(),
))
END

libs=pandas/_libs
cp pandas_keys.h $libs
cat pandas_keys.pxi >> $libs/hashtable.pyx

# pandas imports `join` after pyarrow and before its indexes and merges, which is the moment for our stand-ins.
python - >> $libs/join.pyx <<'END'
print("\nimport sys, types")
for name in "keys", "takes", "text":
    print(f"""ours = sys.modules["pandas._libs.{name}"] = types.ModuleType("pandas._libs.{name}")""")
    print(f"""exec(compile({open(f"pandas_{name}.py").read()!r}, "pandas_{name}.py", "exec"), ours.__dict__)""")
END

# A group's `count` is the one random pass of a module that is too large to rebuild for it.
{
    printf '\n\n@cython.wraparound(False)\n@cython.boundscheck(False)\n'
    sed -n '/^def count_level_2d/,/^    return counts/p' $libs/lib.pyx
} >> $libs/groupby.pyx

# With these lines in place of the generated ones, the loops for all types are siblings.
meson setup build -Dcython_args=--line-directives -Db_ndebug=true --wrap-mode=nodownload
ninja -C build "$@"
cd build && cp --parents "$@" "$OUT"
