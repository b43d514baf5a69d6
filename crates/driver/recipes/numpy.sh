# Only what moves, compares and adds items is rebuilt. Casts and arithmetic stay the wheel's, as compilers differ in their corners.
cp -R "$SITE/numpy.libs" "$OUT"

sorts=numpy/_core/src/npysort
export CPATH="$PWD${CPATH:+:$CPATH}"
sed -i -E '0,/^#include <.*/s//&\n#include "numpy_orders.hpp"/
    s/return atimsort_<(npy::\w+)>\((\(.*\))?(v+), tosort, (\w+)\);/if (farside::sort_keyed<\1>(\3, tosort, \4,\
        [](auto items, npy_intp count) { return timsort_<farside::Keyed<\1>>(items, count); })) return 0; &/
    s/return aquicksort_<(npy::(datetime|timedelta)_tag)>\(.*/if (farside::sort_keyed<\1>(vv, tosort, n,\
        [](auto items, npy_intp count) { return quicksort_<farside::Keyed<\1>>(items, count); })) return 0; &/
    /^binsearch\(/,/^}/s/^    last_key_val = \*/if (farside::search_together<Tag, side_to_cmp<Tag, side>::value>(\
        {arr, arr_str}, arr_len, {key, key_str}, {ret, ret_str}, key_len)) return; &/' $sorts/timsort.cpp $sorts/quicksort.cpp $sorts/binsearch.cpp
sed -i '1i #define FARSIDE_DEFINES_PAIR_UP' $sorts/binsearch.cpp

echo '#include "numpy_unique.hpp"' >> $sorts/timsort.cpp
sed -i -zE 's|/\* argsort methods for 32-bit|#include "xss-common-keyvaluesort.hpp"\n#include "numpy_argsort.hpp"\n&|
    s/argsort_(<vectype, argtype>)\(\s*arr, arg, 0, arrsize - 1, ([^;]*), 0\);/argsort_by_sweeps\1(arr, arg, arrsize, \2);/' \
    $sorts/x86-simd-sort/src/xss-common-argsort.h

sed -i -zE 's/^/#define PY_SSIZE_T_CLEAN\n#include <Python.h>\n#include "numpy_updates.h"\n/
    s/\*indexed = \*indexed @OP@ (\*\(@type@ \*\)value);/FARSIDE_UPDATE(*indexed, @OP@, \1);/g
    s/for \(i = 0; i < len; i\+\+\)\s*(ians\[numbers\[i\]\] \+= 1);/FARSIDE_FOR_ROWS_BY_BIN(i, len, numbers, ans_size, \1);/
    s/for \(i = 0; i < len; i\+\+\) \{\s*(dans\[numbers\[i\]\]) \+= (weights\[i\]);\s*\}/\
        FARSIDE_FOR_ROWS_BY_BIN(i, len, numbers, ans_size, FARSIDE_UPDATE(\1, +, \2));/' \
    numpy/_core/src/umath/loops_arithm_fp.dispatch.c.src numpy/_core/src/multiarray/compiled_base.c

# Inlined, `take` has a loop for each common size, as it has under GCC.
CFLAGS="$CFLAGS -Xclang=-mllvm -Xclang=-force-attribute=npy_fasttake_impl:alwaysinline"
python vendored-meson/meson/meson.py setup build -Dbuildtype=release -Db_ndebug=true -Dblas=none -Dlapack=none -Dallow-noblas=true

files='mapping|item_selection|lowlevel_strided_loops|binsearch|radixsort|loops|loops_arithm_fp|loops_minmax'
moves='array_subscript|PyArray_(TakeFrom|PutTo)|mapiter_(trivial_)?[gs]et'
orders='get_(arg)?binsearch_func|atimsort_(u?(int|long)|float|double|datetime|timedelta)|aradixsort_(byte|short)'
orders="$orders|aquicksort_(datetime|timedelta)|.*ArgQSort_(X86|AVX).*"
updates='arr_bincount|(U?(BYTE|SHORT|INT|LONG|LONGLONG)|FLOAT|DOUBLE)_(add|subtract|multiply|minimum|maximum)_indexed.*'
python graft.py "$1" build "$files" "$moves|$orders|$updates" 'timsort|quicksort|x86_simd_argsort|compiled_base'
