// Each thread counts words in a chained table that doubles, and then walks it while others may still be counting.

#define _POSIX_C_SOURCE 200809L
#include <inttypes.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { THREADS = 2, WORD_BYTES = 24 };

typedef struct Node {
    struct Node *next;
    char *word;
    uint64_t hash, count, sum;
} Node;

typedef struct {
    char word[WORD_BYTES];
    uint64_t hash;
} Row;

typedef struct {
    size_t row_count;
    uint64_t digest;
} Part;

static uint64_t mix(uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
    return x ^ (x >> 31);
}

static void *count_words(void *argument) {
    Part *part = argument;
    size_t row_count = part->row_count, bucket_count = 512, node_count = 0;
    Row *rows = malloc(row_count * sizeof *rows);
    for (size_t i = 0; i < row_count; i++) {
        rows[i].hash = mix(mix(i) % row_count);
        snprintf(rows[i].word, WORD_BYTES, "%" PRIx64, rows[i].hash);
    }

    Node **buckets = calloc(bucket_count, sizeof *buckets);
    for (size_t i = 0; i < row_count; i++) {
        if (node_count == bucket_count) {
            Node **larger = calloc(2 * bucket_count, sizeof *larger);
            for (size_t bucket = 0; bucket < bucket_count; bucket++) {
                for (Node *node = buckets[bucket], *next; node; node = next) {
                    next = node->next;
                    node->next = larger[node->hash & (2 * bucket_count - 1)];
                    larger[node->hash & (2 * bucket_count - 1)] = node;
                }
            }
            free(buckets);
            buckets = larger;
            bucket_count *= 2;
        }
        Node **head = &buckets[rows[i].hash & (bucket_count - 1)], *node = *head;
        while (node && (node->hash != rows[i].hash || strcmp(node->word, rows[i].word))) node = node->next;
        if (!node) {
            node = malloc(sizeof *node);
            *node = (Node){*head, strdup(rows[i].word), rows[i].hash, 0, 0};
            *head = node;
            node_count++;
        }
        node->count++;
        node->sum += i;
    }

    uint64_t digest = 0;
    for (size_t bucket = 0; bucket < bucket_count; bucket++)
        for (Node *node = buckets[bucket]; node; node = node->next) digest += mix(node->hash + node->count) ^ node->sum;
    part->digest = digest;
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t threads[THREADS];
    Part parts[THREADS];
    for (size_t t = 0; t < THREADS; t++) {
        parts[t].row_count = strtoul(argv[argc - 1], NULL, 10) * (t + 1) / 3;
        pthread_create(&threads[t], NULL, count_words, &parts[t]);
    }
    for (size_t t = 0; t < THREADS; t++) {
        pthread_join(threads[t], NULL);
        printf("%016" PRIx64 "\n", parts[t].digest);
    }
}
