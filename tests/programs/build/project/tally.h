#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

uint64_t scramble(uint64_t value);                    /* scramble.c */
uint64_t tally(const uint64_t *values, size_t count); /* tally.c */
extern int plugins;                                   /* main.c */

#ifdef __cplusplus
}
#endif
