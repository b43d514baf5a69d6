# Deals an array's rows into parts, in their order. Both `hashtable` and `groupby` include this.

from libc.stdint cimport intptr_t


cdef extern from "pandas_parts.h" nogil:
    enum: FARSIDE_MAX_PARTS
    ctypedef struct farside_keys:
        const char *start
        Py_ssize_t stride
        size_t count, width
        bint is_float
    bint farside_serves_all()
    size_t farside_room()
    bint farside_outgrows(farside_keys keys, size_t bytes_each, size_t keys_so_far)
    size_t farside_parts()
    void farside_classify(farside_keys keys, size_t parts, uint8_t *part, intptr_t *counts)
    size_t farside_classify_by_range(const intptr_t *labels, size_t count, intptr_t step, uint8_t *part, intptr_t *counts)
    void farside_split(farside_keys keys, const uint8_t *part, char **cursors)
    void farside_split_rows(farside_keys keys, size_t columns, Py_ssize_t column_stride, const uint8_t *part, char **cursors)
    void farside_join(const uint8_t *part, size_t count, char **cursors, size_t width, char *joined)
    void farside_number_all(const uint8_t *part, size_t count, char **labels, char **numbers, uint8_t *owners)
    void farside_relabel(intptr_t *labels, size_t count, const intptr_t *numbers)


cdef bint is_profiled():
    """A profiling run has no room, and must see the rebuilt loops."""
    return farside_room() == 0 and not farside_serves_all()


cdef farside_keys keys_of(ndarray values):
    return farside_keys(values.data, values.strides[0], values.shape[0], cnp.PyArray_ITEMSIZE(values), cnp.PyArray_ISFLOAT(values))


cdef int point_at(list arrays, char **cursors) except -1:
    cdef Py_ssize_t index
    for index in range(len(arrays)):
        cursors[index] = (<ndarray?>arrays[index]).data
    return 0


cdef int deal(ndarray values, ndarray part, list pieces) except -1:
    """Copies each value to the piece that `part` names for its row."""
    cdef:
        farside_keys keys = keys_of(values)
        char *cursors[FARSIDE_MAX_PARTS]
    point_at(pieces, cursors)
    with nogil:
        farside_split(keys, <uint8_t *>part.data, cursors)
    return 0

