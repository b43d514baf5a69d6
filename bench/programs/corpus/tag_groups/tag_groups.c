// Groups posts by tag: C strings in chained tables that grow, one table for each thread's share of the hashes.

#define _POSIX_C_SOURCE 200809L
#include "../../corpus/keys/keys.h"

enum { POSTS_PER_TAG = 8, TAG_BYTES = 24 };
// Measured: a post, and its share of the groups.
enum { BYTES_PER_POST = 42 };

typedef struct {
    char tag[TAG_BYTES];
    uint32_t likes, replies;
} Post;

typedef struct Group {
    struct Group *next;
    char *tag;
    uint64_t hash, posts, likes;
} Group;

typedef struct {
    Group **buckets;
    size_t bucket_count, group_count;
} Table;

static uint64_t hash_tag(const char *tag) {
    uint64_t hash = 14695981039346656037u;
    for (; *tag; tag++) hash = (hash ^ (unsigned char)*tag) * 1099511628211u;
    return mix(hash);
}

static void grow(Table *table) {
    size_t count = 2 * table->bucket_count;
    Group **buckets = allocate(count, sizeof *buckets);
    for (size_t b = 0; b < table->bucket_count; b++) {
        for (Group *group = table->buckets[b], *next; group; group = next) {
            next = group->next;
            group->next = buckets[group->hash & (count - 1)];
            buckets[group->hash & (count - 1)] = group;
        }
    }
    free(table->buckets);
    table->buckets = buckets;
    table->bucket_count = count;
}

static Group *find_or_add(Table *table, const char *tag, uint64_t hash) {
    for (Group *group = table->buckets[hash & (table->bucket_count - 1)]; group; group = group->next)
        if (group->hash == hash && !strcmp(group->tag, tag)) return group;
    if (table->group_count == table->bucket_count) grow(table);
    Group *group = allocate(1, sizeof *group), **bucket = &table->buckets[hash & (table->bucket_count - 1)];
    *group = (Group){.next = *bucket, .tag = strdup(tag), .hash = hash};
    table->group_count++;
    return *bucket = group;
}

int main(int argc, char **argv) {
    Options options = init_job("tag_groups", argc, argv);
    size_t count = options.bytes / BYTES_PER_POST;
    double clock = omp_get_wtime();

    Post *posts = allocate(count, sizeof *posts);
#pragma omp parallel for
    for (size_t i = 0; i < count; i++) {
        uint64_t tag = mix(skewed(random_at(options.seed, 0, i), count / POSTS_PER_TAG));
        uint64_t bits = random_at(options.seed, 1, i);
        snprintf(posts[i].tag, TAG_BYTES, "#%" PRIx64, tag >> tag % 16);
        posts[i].likes = bits % 500;
        posts[i].replies = (bits >> 32) % 40;
    }
    report_phase("generate", lap(&clock));

    uint64_t tags = 0, digest = 0;
#pragma omp parallel reduction(+ : tags, digest)
    {
        Table table = {allocate(1024, sizeof(Group *)), 1024, 0};
        uint64_t thread = omp_get_thread_num(), threads = omp_get_num_threads();
        for (size_t i = 0; i < count; i++) {
            uint64_t hash = hash_tag(posts[i].tag);
            if (below(hash, threads) != thread) continue;
            Group *group = find_or_add(&table, posts[i].tag, hash);
            group->posts++;
            group->likes += posts[i].likes;
        }
        tags += table.group_count;
        for (size_t b = 0; b < table.bucket_count; b++)
            for (Group *group = table.buckets[b]; group; group = group->next)
                digest += digest_pair(group->likes, group->posts << 8 | strlen(group->tag));
    }
    report_phase("group", lap(&clock));
    printf("tags %" PRIu64 "\ndigest %016" PRIx64 "\n", tags, digest);
}
