void define(void) { __asm__(".macro five; mov $5, %eax; .endm"); }

int ask(void) {
    int it;
    __asm__("five" : "=a"(it));
    return it;
}
