// The log of numpy_ranges.h. Each range fills a local block, and full blocks are appended to one array, so that is written as a sweep.

#include "numpy_ranges.h"

#include <sys/user.h>

#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <vector>

#include "budget.hpp"
#include "numpy_orders.hpp"

namespace {

// An index, less the first of its range.
using Offset = uint32_t;

struct Extent {
    const char *first, *end;
    Extent(farside_column column, ptrdiff_t count, ptrdiff_t item_bytes) {
        const ptrdiff_t reach = (count - 1) * column.stride;
        first = column.start + std::min<ptrdiff_t>(reach, 0), end = first + std::abs(reach) + item_bytes;
    }
    bool overlaps(const Extent &other) const { return first < other.end && other.first < end; }
};

class Log {
    struct Range {
        char *cursor, *end;
        std::vector<const char *> full_blocks;
    };

    // A range has 1 << shift items.
    const int shift;
    std::vector<Range> ranges;
    // A value that all updates share is not logged.
    const ptrdiff_t value_bytes, record_bytes, block_records, block_bytes;
    const std::unique_ptr<char[]> open_blocks, full_blocks;
    std::vector<ptrdiff_t> indices;
    std::vector<char> values;
    // Where the replay is.
    ptrdiff_t range = 0;
    size_t block = 0;

    // Pages of the range come by one sweep, and writable. Other threads may be storing to other items.
    void fetch_range(const farside_updates &updates) const {
        const ptrdiff_t end = std::min((range + 1) << shift, updates.length);
        const ptrdiff_t step = std::max<ptrdiff_t>(PAGE_SIZE / std::abs(updates.table.stride), 1);
        for (ptrdiff_t at = range << shift; at < end; at += step) asm volatile("lock orb $0, %0" : "+m"(updates.table.start[at * updates.table.stride]));
    }

    template <class Work> void by_width(Work work) {
        switch (value_bytes) {
            case 0: return work(std::integral_constant<size_t, 0>());
            case sizeof(int): return work(std::integral_constant<size_t, sizeof(int)>());
            case sizeof(long): return work(std::integral_constant<size_t, sizeof(long)>());
            default: return work(value_bytes);
        }
    }

  public:
    // A range takes at most `local_bytes`, and so do the open blocks together.
    Log(const farside_updates updates, ptrdiff_t local_bytes)
        : shift(std::ilogb(std::clamp<ptrdiff_t>(local_bytes / std::abs(updates.table.stride), 1, UINT32_MAX))),
          ranges(((updates.length - 1) >> shift) + 1),
          value_bytes(updates.values.stride ? updates.item_bytes : 0),
          record_bytes(sizeof(Offset) + value_bytes),
          block_records(std::min(local_bytes / record_bytes, updates.count) / ranges.size() + 1),
          block_bytes(block_records * record_bytes),
          open_blocks(new char[ranges.size() * block_bytes]),
          full_blocks(new char[updates.count * record_bytes]),
          indices(block_records),
          values(block_records * value_bytes) {
        char *next = open_blocks.get();
        for (Range &each : ranges) each.cursor = next, each.end = next += block_bytes;
        by_width([&, shift = shift, ranges = ranges.data(), tail = full_blocks.get()](auto bytes) mutable {
            for (ptrdiff_t at = 0; at < updates.count; at++) {
                ptrdiff_t index = *(const ptrdiff_t *)(updates.indices.start + at * updates.indices.stride);
                if (index < 0) index += updates.length;
                const Offset offset = index & ((ptrdiff_t(1) << shift) - 1);
                Range &to = ranges[index >> shift];
                char *record = to.cursor;
                memcpy(record, &offset, sizeof offset);
                memcpy(record + sizeof offset, updates.values.start + at * updates.values.stride, bytes);
                if ((to.cursor = record + sizeof offset + bytes) < to.end) continue;
                to.full_blocks.push_back(tail);
                tail = std::copy_n(to.cursor -= block_bytes, block_bytes, tail);
            }
        });
    }

    bool replay(farside_updates &updates) {
        for (; size_t(range) < ranges.size(); range++, block = 0) {
            const Range &from = ranges[range];
            const bool is_full = block < from.full_blocks.size();
            const char *records = is_full ? from.full_blocks[block] : from.end - block_bytes;
            const ptrdiff_t count = is_full ? block_records : (from.cursor - records) / record_bytes;
            if (block > from.full_blocks.size() || count == 0) continue;
            if (block++ == 0) fetch_range(updates);
            by_width([&, first = range << shift, indices = indices.data(), values = values.data()](auto bytes) {
                for (ptrdiff_t at = 0; at < count; at++) {
                    const char *record = records + at * (sizeof(Offset) + bytes);
                    Offset offset;
                    memcpy(&offset, record, sizeof offset);
                    indices[at] = first + offset;
                    memcpy(values + at * bytes, record + sizeof offset, bytes);
                }
            });
            updates.count = count, updates.indices = {(char *)indices.data(), sizeof(ptrdiff_t)};
            if (value_bytes) updates.values = {values.data(), value_bytes};
            return true;
        }
        return false;
    }
};

}  // namespace

int farside_log(farside_updates *updates) {
    // One gathered update costs about as much as sweeping this much of the table in and out.
    constexpr ptrdiff_t SWEPT_BYTES_PER_UPDATE = 64;
    if (updates->count <= farside::FEW || std::abs(updates->table.stride) < updates->item_bytes) return 0;
    const Extent table(updates->table, updates->length, updates->item_bytes);
    const ptrdiff_t bytes = table.end - table.first, local_bytes = farside::budget_bytes() / 4;
    const bool blocks_fill_pages = local_bytes > 0 && bytes / local_bytes < local_bytes / ptrdiff_t(PAGE_SIZE);
    if (!farside::is_far(bytes) || !blocks_fill_pages || bytes / SWEPT_BYTES_PER_UPDATE > updates->count) return 0;
    if (table.overlaps({updates->indices, updates->count, sizeof(ptrdiff_t)})) return 0;
    if (table.overlaps({updates->values, updates->count, updates->item_bytes})) return 0;
    try {
        updates->log = new Log(*updates, local_bytes);
        return 1;
    } catch (const std::bad_alloc &) {
        return 0;
    }
}

int farside_replay(farside_updates *updates) {
    Log *log = static_cast<Log *>(updates->log);
    if (log->replay(*updates)) return 1;
    delete log;
    return 0;
}
