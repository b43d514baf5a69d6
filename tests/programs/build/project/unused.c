/* Linking this file is an error, so it must stay in its archive. */
void never_defined(void);

__attribute__((constructor)) static void call_it(void) { never_defined(); }
