/* Farside's optional API. A program needs none of it to run on far memory, or to survive a lender's death. */
#ifndef FARSIDE_H
#define FARSIDE_H

#ifdef __cplusplus
extern "C" {
#endif

/* Returns 0 once every heap write that happened before the call is on two lenders. In a forked child that includes
 * the heap that it has inherited. Stacks, globals and mappings of under 256 KiB are not heap. Otherwise it returns -1, with errno:
 *   EIO      two lenders were not in reach;
 *   ENOMEM   the lenders have no room for the copy of heap that is local, such as what a child has inherited;
 *   ENOTSUP  the caller is a job's child that runs in local memory, and whose heap the job cannot read.
 * Outside `farside run` there is no far memory, and it returns 0 at once. */
int farside_sync(void);

#ifdef __cplusplus
}
#endif

#endif
