# The wheel's own kernel reduces groups: all at once if their accumulators fit, and otherwise one range of groups at a time.
# A group's rows keep their order, so its answer keeps its bits.

cdef enum:
    # A kernel keeps a count of eight bytes for each group, and one for each of a group's columns.
    COUNT_BYTES = 8
    # Beside that count it keeps up to two numbers of the answer's type, such as a sum and its error.
    RUNNING_NUMBERS = 2
    # So a cell of the answer never needs more than this many words.
    MAX_WORDS_EACH = 4
    # Labels that stay in one range for this many rows, on average, are as good as sorted.
    ORDERLY_ROWS = 1024


cdef list deal_rows(ndarray table, ndarray part, sizes):
    cdef:
        farside_keys keys = keys_of(table)
        size_t columns = table.shape[1]
        Py_ssize_t column_stride = table.strides[1]
        char *cursors[FARSIDE_MAX_PARTS]
    pieces = [np.empty((size, columns), table.dtype) for size in sizes]
    point_at(pieces, cursors)
    with nogil:
        farside_split_rows(keys, columns, column_stride, <uint8_t *>part.data, cursors)
    return pieces


cdef list deal_table(table, ndarray part, sizes):
    """Each part's rows of a matrix, which is read once, in the order in which it is stored."""
    if table.shape[1] > 1 and abs(table.strides[1]) < abs(table.strides[0]):
        return deal_rows(table, part, sizes)
    pieces = [np.empty((table.shape[1], size), table.dtype) for size in sizes]
    for column in range(table.shape[1]):
        deal(table[:, column], part, [piece[column] for piece in pieces])
    return [piece.T for piece in pieces]


cdef size_t accumulator_bytes(out):
    """What a kernel updates at random, to reach this answer."""
    return len(out) * COUNT_BYTES + out.size * (COUNT_BYTES + RUNNING_NUMBERS * out.itemsize)


cdef list split_by_range(dict whole):
    """The arguments for each range of groups, or for all of them if they are better left together."""
    cdef:
        ndarray labels = whole["labels"], part, sizes
        size_t room = farside_room(), needed = accumulator_bytes(whole["out"]), count = len(labels), changes, parts
        intptr_t groups = len(whole["counts"]), step
    values = whole["values"]
    is_plain = values.dtype.kind in "iuf" and values.itemsize in (1, 4, 8) and len(values) == count and len(whole["out"]) == groups
    if needed <= room or groups < 2 or not is_plain or is_profiled():
        return [whole]
    parts = min(farside_parts(), 2 * needed // max(room, <size_t>1) + 1)
    step = (groups + parts - 1) // parts
    part, sizes = np.empty(count, np.uint8), np.zeros((groups + step - 1) // step, np.intp)
    with nogil:
        changes = farside_classify_by_range(<intptr_t *>labels.data, count, step, <uint8_t *>part.data, <intptr_t *>sizes.data)
    if changes * ORDERLY_ROWS < count and not farside_serves_all():
        return [whole]
    # This is held until the rows have been dealt, so that the kernel then has room for a range's accumulators.
    room_for_kernel = np.empty((MAX_WORDS_EACH, step, whole["out"].shape[1]), np.int64)
    ranges = [dict(whole, labels=np.empty(size, np.intp)) for size in sizes]
    deal(labels, part, [arguments["labels"] for arguments in ranges])
    for name in "values", "mask":
        if whole[name] is not None:
            for arguments, piece in zip(ranges, deal_table(whole[name], part, sizes)):
                arguments[name] = piece
    for index, arguments in enumerate(ranges):
        for name in "out", "counts", "result_mask":
            if whole[name] is not None:
                arguments[name] = whole[name][index * step : (index + 1) * step]
        arguments["first_group"] = index * step
    return ranges


cdef object reduce_by_wheel(kernel, dict arguments, bint is_part):
    for name in "out", "counts", "values", "labels", "mask", "result_mask":
        if arguments[name] is not None:
            arguments[name] = np.asarray(arguments[name])
    try:
        ranges = [arguments] if is_part and farside_serves_all() else split_by_range(arguments)
    except MemoryError:
        ranges = [arguments]
    if len(ranges) == 1:
        return kernel(**arguments)
    while ranges:
        arguments = ranges.pop()
        # Rows without a group are in the first range, and so stay negative.
        arguments["labels"] -= arguments.pop("first_group")
        reduce_by_wheel(kernel, arguments, True)

