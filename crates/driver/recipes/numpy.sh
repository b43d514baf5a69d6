# Links the wheel's own OpenBLAS, so that products keep their speed and their rounding.
blas=$(cd "$SITE/numpy.libs" && ls libscipy_openblas64_*.so) || {
    echo "this numpy is not one of the wheels published since 2.0, and a build of it would lose its BLAS" >&2
    exit 1
}
cp -R "$SITE/numpy.libs" "$OUT"
cat > scipy-openblas.pc <<END
Name: scipy-openblas
Description: The installed wheel's
Version: 0.3
Cflags: -DBLAS_SYMBOL_PREFIX=scipy_
END
export PKG_CONFIG_PATH="$PWD" LDFLAGS="-L'$OUT/numpy.libs' -l:$blas -Wl,-rpath,\$ORIGIN/../../numpy.libs" LD_LIBRARY_PATH="$OUT/numpy.libs"

# `array[index]` calls through a pointer for each row, or item of an odd size, and no runahead slice can follow that. For whole
# rows of a plain array, `take` gives the same.
sed -i '/^    if (index_type == HAS_FANCY && index_num == 1) {$/i\
    if (indices[0].type == HAS_FANCY && PyArray_NDIM((PyArrayObject *)indices[0].object) == 1 && PyArray_CheckExact(self) &&\
            PyArray_ISCARRAY_RO(self) && !PyDataType_REFCHK(PyArray_DESCR(self)) && PyArray_NBYTES(self) > 0 &&\
            (index_num == 1 ? 8 % PyArray_ITEMSIZE(self) != 0\
                            : index_num == 2 && indices[1].type & (HAS_ELLIPSIS | HAS_SLICE) && PyArray_IS_C_CONTIGUOUS(view) &&\
                              PyArray_SIZE(view) * PyArray_DIM(self, 0) == PyArray_SIZE(self))) {\
        result = PyArray_TakeFrom(self, indices[0].object, 0, NULL, NPY_RAISE);\
        goto finish;\
    }' numpy/_core/src/multiarray/mapping.c

# Inlined, `take` has a loop for each common size, as it has under GCC.
CFLAGS="$CFLAGS -Xclang=-mllvm -Xclang=-force-attribute=npy_fasttake_impl:alwaysinline"
python vendored-meson/meson/meson.py setup build -Dbuildtype=release -Db_ndebug=true -Duse-ilp64=true -Dallow-noblas=false
ninja -C build "$@"
cd build && cp --parents "$@" "$OUT"
