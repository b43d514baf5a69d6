# The wheel's own kernel reduces groups: all at once if their accumulators fit, and otherwise one range of groups at a time.
# A group's rows keep their order, so its answer keeps its bits.

cdef enum:
    # Each row updates up to four of its group's accumulators, of the size of its answer.
    ACCUMULATORS = 4
    # Labels that stay in one range for this many rows, on average, are as good as sorted.
    ORDERLY_ROWS = 1024


cdef list deal_table(table, ndarray part, sizes):
    """Each part's rows of a matrix."""
    pieces = [np.empty((table.shape[1], size), table.dtype) for size in sizes]
    for column in range(table.shape[1]):
        deal(table[:, column], part, [piece[column] for piece in pieces])
    return [piece.T for piece in pieces]


cdef list split_by_range(dict whole):
    """The arguments for each range of groups, or for all of them if they are better left together."""
    cdef:
        ndarray labels = whole["labels"], part, sizes
        size_t room = farside_room(), needed = ACCUMULATORS * whole["out"].nbytes, count = len(labels), changes, parts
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
    # This is held until the rows have been dealt, so that the kernel then has room for a range's accumulators. Its counts have 8 bytes.
    room_for_kernel = np.empty((ACCUMULATORS, step, whole["out"].shape[1]), np.int64)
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

