# Only what moves, compares and adds items is rebuilt. Casts and arithmetic stay the wheel's, as compilers differ in their corners.
cp -R "$SITE/numpy.libs" "$OUT" || {
    echo "this numpy is not one of the published wheels" >&2
    exit 1
}

# `array[index]` calls through a pointer for each row, or item of an odd size, and no runahead slice can follow that. For whole
# rows of a plain array, `take` gives the same, if no axis has length 1: such an axis may have any stride.
sed -i '/^    if (index_type == HAS_FANCY && index_num == 1) {$/i\
    int long_axes = 0;\
    for (int axis = 0; axis < PyArray_NDIM(self); axis++) long_axes += PyArray_DIM(self, axis) > 1;\
    if (indices[0].type == HAS_FANCY && PyArray_NDIM((PyArrayObject *)indices[0].object) == 1 &&\
            PyArray_SIZE((PyArrayObject *)indices[0].object) > 1 && long_axes == PyArray_NDIM(self) && PyArray_CheckExact(self) &&\
            PyArray_ISCARRAY_RO(self) && !PyDataType_REFCHK(PyArray_DESCR(self)) && PyArray_NBYTES(self) > 0 &&\
            (index_num == 1 ? 8 % PyArray_ITEMSIZE(self) != 0\
                            : index_num == 2 && indices[1].type & (HAS_ELLIPSIS | HAS_SLICE) && PyArray_IS_C_CONTIGUOUS(view) &&\
                              PyArray_SIZE(view) * PyArray_DIM(self, 0) == PyArray_SIZE(self))) {\
        result = PyArray_TakeFrom(self, indices[0].object, 0, NULL, NPY_RAISE);\
        goto finish;\
    }' numpy/_core/src/multiarray/mapping.c

sorts=numpy/_core/src/npysort
ln -s "$PWD/numpy_orders.hpp" $sorts
sed -i -E '0,/^#include <.*/s//&\n#include "numpy_orders.hpp"/
    s/return a(timsort_|quicksort_)<(npy::\w+)>\((\(.*\))?(v+), tosort, (\w+)\);/if (farside::sort_keyed<\2>(\4, tosort, \5,\
        [](auto items, npy_intp count) { return \1<farside::Keyed<\2>>(items, count); })) return 0; &/
    /^binsearch\(/,/^}/s/^    last_key_val = \*/if (farside::search_together<Tag, side_to_cmp<Tag, side>::value>(\
        {arr, arr_str}, arr_len, {key, key_str}, {ret, ret_str}, key_len)) return; &/' $sorts/timsort.cpp $sorts/quicksort.cpp $sorts/binsearch.cpp
sed -i '1i #define FARSIDE_DEFINES_PAIR_UP' $sorts/binsearch.cpp
# It must follow the vectorised sort move by move, and that changes between versions.
plain='timsort|quicksort|unique'
if grep -q '^Version: 2\.4\.' PKG-INFO; then
    plain="$plain|x86_simd_argsort"
    cp numpy_argsort.cpp $sorts/x86_simd_argsort.dispatch.cpp
fi

# `unique` fills a hash set of linked nodes, and then sorts what it found. If this declines, it sorts to begin with.
find numpy/_core/src/multiarray -name unique.cpp -exec sed -i 's/^std::.* unique_funcs = /static &/
    s/if (unique_funcs.find(type) == unique_funcs.end()/\
    PyObject *callers = PyArray_ISINTEGER(arr) \&\& PyArray_ISNOTSWAPPED(arr) \&\& PyArray_SIZE(arr) > 1 << 16 ? PyEval_GetLocals() : NULL;\
    & || (callers \&\& PyDict_GetItemString(callers, "sorted") == Py_True \&\& PyDict_GetItemString(callers, "ar") == (PyObject *)arr)/' {} +

python numpy_ranges.py
echo "#include \"$PWD/numpy_ranges.cpp\"" >> $sorts/quicksort.cpp

# Inlined, `take` has a loop for each common size, as it has under GCC.
CFLAGS="$CFLAGS -Xclang=-mllvm -Xclang=-force-attribute=npy_fasttake_impl:alwaysinline"
python vendored-meson/meson/meson.py setup build -Dbuildtype=release -Db_ndebug=true -Dblas=none -Dlapack=none -Dallow-noblas=true

files='mapping|item_selection|lowlevel_strided_loops|compiled_base|binsearch|radixsort|loops|loops_arithm_fp|loops_minmax'
moves='array_subscript|PyArray_(TakeFrom|PutTo)|mapiter_(trivial_)?[gs]et'
orders='get_(arg)?binsearch_func|atimsort_(u?(int|long)|float|double|datetime|timedelta)|aquicksort_(datetime|timedelta)|aradixsort_(byte|short)'
orders="$orders|.*ArgQS(ort|elect).*|array__unique_hash"
updates='arr_bincount|(U?(BYTE|SHORT|INT|LONG|LONGLONG)|FLOAT|DOUBLE)_(add|subtract|multiply|minimum|maximum)_indexed.*'
python graft.py "$1" build "$files" "$moves|$orders|$updates" "$plain"

shift
for library; do
    method=$("$NM" --just-symbol-name "$SITE/$library" | grep -x '__pyx_mdef_.*[0-9]shuffle')
    include=$(python -c 'import sysconfig; print(sysconfig.get_path("include"))')
    "$CXX" -O3 -fPIC -w -I"$include" -I"$SITE/numpy/_core/include" -DMETHOD="$method" -c numpy_shuffle.cpp
    python -c 'import graft, sys; graft.link(["numpy_shuffle.o"], "", sys.argv[1])' "$library"
done
