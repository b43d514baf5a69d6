/* Farside's optional API. A program needs none of it to run on far memory, or to survive a lender's death. */
#ifndef FARSIDE_H
#define FARSIDE_H

#ifdef __cplusplus
extern "C" {
#endif

/* Returns 0 once every heap write that happened before the call is on two lenders; else -1, with errno.
 * That is EIO if two lenders were not in reach, or ENOMEM if the job has had no far memory yet and the lenders are full.
 * Outside `farside run` there is no far memory, and it returns 0 at once. */
int farside_sync(void);

#ifdef __cplusplus
}
#endif

#endif
