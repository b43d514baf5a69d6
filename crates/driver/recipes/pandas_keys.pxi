

# The recipe appends this to the module `hashtable`, for Python to reach pandas_keys.h.
cdef extern from "pandas_keys.h" nogil:
    void hash_each_text(const void *offsets, const void *data, int64_t count, void *hashes)
    bint find_first_rows(const void *keys, int64_t count, int64_t room_bytes, void *firsts)
    bint number_first_rows(void *firsts, int64_t count, void *are_first)


def hash_texts(ndarray offsets, ndarray data):
    cdef ndarray hashes = np.empty(len(offsets) - 1, "i8")
    hash_each_text(<void *>offsets.data, <void *>data.data, len(hashes), <void *>hashes.data)
    return hashes


def first_rows(ndarray keys, int64_t room_bytes):
    cdef int64_t count = len(keys)
    cdef ndarray firsts = np.empty(count, "i8")
    with nogil:
        if not find_first_rows(<void *>keys.data, count, room_bytes, <void *>firsts.data):
            raise MemoryError
    return firsts


def number_rows(ndarray firsts):
    cdef int64_t count = len(firsts)
    cdef ndarray are_first = np.empty(count, "?")
    with nogil:
        if not number_first_rows(<void *>firsts.data, count, <void *>are_first.data):
            raise MemoryError
    return firsts, are_first
