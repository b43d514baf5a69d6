/* Gives `dlopen` the meaning that `$ORIGIN` had before the program was tuned into another folder. ORIGIN is the text that stands for it now.
 * If that fails, as when the original's folder is gone, the token stands for the new one.
 *
 * The loader takes a run path and the token from the file that calls it, which is still the program. No function of the C library is
 * called here, as the program may wrap those. */

void *__real_dlopen(const char *name, int flags);
void *__real_dlmopen(long space, const char *name, int flags);

static unsigned long prefix_length(const char *text, const char *prefix) {
    unsigned long length = 0;
    while (prefix[length] && text[length] == prefix[length]) length++;
    return prefix[length] ? 0 : length;
}

/* Zero unless `text` starts with the token. */
static unsigned long token_length(const char *text) {
    const unsigned long length = prefix_length(text, "$ORIGIN");
    if (length == 0) return prefix_length(text, "${ORIGIN}");
    const char next = text[length];
    const int is_longer_word = (next >= 'a' && next <= 'z') || (next >= 'A' && next <= 'Z') || (next >= '0' && next <= '9') || next == '_';
    return is_longer_word ? 0 : length;
}

/* Enough for the name once its tokens are replaced; or 1, if it has none. */
static unsigned long moved_bytes(const char *name) {
    unsigned long length = 0, tokens = 0;
    for (; name && name[length]; length++) tokens += token_length(name + length) > 0;
    return tokens ? length + tokens * sizeof ORIGIN : 1;
}

static const char *moved(const char *name, char *buffer, unsigned long bytes) {
    if (bytes == 1) return name;
    char *end = buffer;
    while (*name) {
        const unsigned long token = token_length(name);
        for (const char *letter = ORIGIN; token && *letter; letter++) *end++ = *letter;
        if (token) name += token;
        else *end++ = *name++;
    }
    *end = 0;
    return buffer;
}

void *__wrap_dlopen(const char *name, int flags) {
    char buffer[moved_bytes(name)];
    void *library = __real_dlopen(moved(name, buffer, sizeof buffer), flags);
    return library || sizeof buffer == 1 ? library : __real_dlopen(name, flags);
}

void *__wrap_dlmopen(long space, const char *name, int flags) {
    char buffer[moved_bytes(name)];
    void *library = __real_dlmopen(space, moved(name, buffer, sizeof buffer), flags);
    return library || sizeof buffer == 1 ? library : __real_dlmopen(space, name, flags);
}
