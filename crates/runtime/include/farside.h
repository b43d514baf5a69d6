/* Farside's optional API. A program needs none of it to run on far memory, or to survive a lender's death. */
#ifndef FARSIDE_H
#define FARSIDE_H

#ifdef __cplusplus
extern "C" {
#endif

/* Returns 0 once every heap write that happened before the call is on two lenders; else -1, with errno.
 * A job that has had no far memory at all depends on no lender. If the lenders are full, its heap is not sent.
 * Outside `farside run` there is no far memory, and it returns 0 at once. */
int farside_sync(void);

#ifdef __cplusplus
}
#endif

#endif
