# Where a hash table of numbers serves one call, the wheel's own kernel makes it: of all the keys if it then fits, and otherwise of one part of
# them at a time. Equal keys share a part, and keep their order there. So the kernel makes every comparison, and sees each key's first row first.
#
# Each `*_by_wheel` returns None if the rebuilt code has to serve the call.

cdef extern from "Python.h":
    void *PyEval_GetFrame()

cdef enum:
    # A bucket has 16 bytes, and between 38% and 77% of them are in use.
    TABLE_BYTES_EACH = 32
    # In a table that is sized by the rows, each key may have a page of keys and a page of counts to itself.
    SPARSE_TABLE_BYTES_EACH = 2 * 4096
    # At worst a kernel holds 43 bytes of buckets for each key, half as many again while those move, and 32 in its list of keys.
    MAX_KERNEL_BYTES_EACH = 96
    # A table starts with room for the rows, or for this many.
    MAX_FIRST_TABLE_ROWS = 1 << 20


cdef bint suits_wheel(values):
    return type(values) is np.ndarray and values.dtype.kind in "iuf" and values.dtype.isnative and values.ndim == 1 and not is_profiled()


cdef bint is_called_by(str module, str function):
    """These callers of pandas' own make a new table, call it once, and drop it. So nobody sees that it has stayed empty."""
    cdef void *frame = PyEval_GetFrame()
    return frame != NULL and (<object>frame).f_code.co_name == function and (<object>frame).f_globals.get("__name__") == module


cdef bint is_only_use(values, str module, str function):
    return suits_wheel(values) and is_called_by(module, function)


cdef ndarray with_room_for_kernel(ndarray values):
    """Raises MemoryError unless the wheel's kernel has room beside our copies of the keys. It would crash if it had not."""
    cdef size_t rows = len(values), max_keys = max(2 * farside_room() // TABLE_BYTES_EACH, <size_t>MAX_FIRST_TABLE_ROWS)
    np.empty(rows * sizeof(intptr_t) + (rows if farside_serves_all() else min(rows, max_keys)) * MAX_KERNEL_BYTES_EACH, np.uint8)
    return values


cdef bint must_split(ndarray values, bint is_part, size_t keys_so_far=0):
    cdef farside_keys keys = keys_of(values)
    if keys.width not in (4, 8) or is_part and farside_serves_all():
        return False
    with nogil:
        return farside_outgrows(keys, TABLE_BYTES_EACH, keys_so_far)


cdef tuple split(ndarray values):
    """Returns each row's part, and each part's keys."""
    cdef:
        farside_keys keys = keys_of(values)
        size_t parts = farside_parts()
        ndarray part = np.empty(keys.count, np.uint8), counts = np.zeros(parts, np.intp)
    with nogil:
        farside_classify(keys, parts, <uint8_t *>part.data, <intptr_t *>counts.data)
    pieces = [np.empty(count, values.dtype) for count in counts]
    deal(values, part, pieces)
    return part, pieces


cdef ndarray join(ndarray part, list pieces):
    cdef:
        ndarray joined = np.empty(len(part), pieces[0].dtype)
        size_t count = len(part), width = joined.dtype.itemsize
        char *cursors[FARSIDE_MAX_PARTS]
    point_at(pieces, cursors)
    with nogil:
        farside_join(<uint8_t *>part.data, count, cursors, width, joined.data)
    return joined


cdef ndarray flag(ndarray values, keep, bint is_part):
    if not must_split(values, is_part):
        return wheel.duplicated(with_room_for_kernel(values) if is_part else values, keep)
    part, pieces = split(values)
    for index in range(len(pieces)):
        pieces[index] = flag(pieces[index], keep, True)
    return join(part, pieces)


cdef tuple number(ndarray values, kernel, bint is_part, bint is_copy=False):
    """The kernel returns the distinct keys by their first rows, and for each row its key's place among those, or -1."""
    cdef:
        ndarray part, owners, piece, places
        size_t count = len(values)
        char *labels[FARSIDE_MAX_PARTS]
        char *numbers[FARSIDE_MAX_PARTS]
    if not must_split(values, is_part):
        return kernel(with_room_for_kernel(values) if is_part or is_copy else values)
    part, pieces = split(values)
    uniques = [None] * len(pieces)
    for index in range(len(pieces)):
        uniques[index], pieces[index] = number(pieces[index], kernel, True)
    renumberings = [np.empty(len(keys), np.intp) for keys in uniques]
    owners = np.empty(sum(map(len, uniques)), np.uint8)
    point_at(pieces, labels)
    point_at(renumberings, numbers)
    with nogil:
        farside_number_all(<uint8_t *>part.data, count, labels, numbers, <uint8_t *>owners.data)
    for piece, places in zip(pieces, renumberings):
        count = len(piece)
        with nogil:
            farside_relabel(<intptr_t *>piece.data, count, <intptr_t *>places.data)
    return join(owners, uniques), join(part, pieces)


cdef object duplicated_by_wheel(values, keep):
    try:
        return flag(values, keep, False) if suits_wheel(values) else None
    except MemoryError:
        return None


cdef object unique_by_wheel(table, values):
    try:
        if must_split(values, False):
            # The wheel's answer has its table's type: `long` for `long long`, and no metadata.
            return values.view(values.dtype.name)[~flag(values, "first", False)]
        return getattr(wheel, type(table).__name__)(len(values)).unique(values)
    except MemoryError:
        return None


cdef object factorize_by_wheel(table, values, na_value, ignore_na):
    kind = getattr(wheel, type(table).__name__)
    try:
        return number(values, lambda keys: kind(len(keys)).factorize(keys, na_value=na_value, ignore_na=ignore_na), False)
    except MemoryError:
        return None


cdef object groups_by_wheel(values):
    try:
        return number(values, lambda keys: wheel.Int64HashTable(len(keys)).get_labels_groupby(keys)[::-1], False)[::-1]
    except MemoryError:
        return None


cdef object counts_by_wheel(values, dropna):
    """The wheel's table for counts is sized by the rows. Unless that fits, or hardly any of it is touched, keys are numbered and the numbers counted."""
    if not suits_wheel(values):
        return None
    cdef farside_keys keys = keys_of(values)
    if keys.width not in (4, 8) or keys.count * TABLE_BYTES_EACH <= farside_room() or not farside_outgrows(keys, SPARSE_TABLE_BYTES_EACH, 0):
        return wheel.value_count(values, dropna)
    kind = getattr(wheel, values.dtype.name.capitalize().replace("Ui", "UI") + "HashTable")
    try:
        uniques, labels = number(values, lambda part: kind(len(part)).factorize(part, ignore_na=dropna), False)
        labels += 1
        return uniques, np.bincount(labels)[1:].copy(), 0
    except MemoryError:
        return None


cdef object members_by_wheel(candidates, members):
    fits = suits_wheel(members) and len(members) * TABLE_BYTES_EACH <= farside_room()
    return wheel.ismember(candidates, members) if fits else None
