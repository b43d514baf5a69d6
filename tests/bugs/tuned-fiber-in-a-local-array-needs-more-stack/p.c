// Switches by assembly to a stack in a `local` array or a `static` one, gathers there, and prints how much of it was used.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { STACK_BYTES = 256 << 10, PAINT = 0x5a };
static unsigned long rows, *table;
static volatile unsigned long total;

__attribute__((noinline)) static void gather(void) {
    unsigned long sum = 0;
    for (unsigned long step = 0; step < rows / 64; step++) sum += table[table[step] * 0x9e3779b1 % rows];
    total = sum;
}

__attribute__((naked)) static void call_on(void (*function)(void), char *top) {
    __asm__("push %rbp; mov %rsp, %rbp; mov %rsi, %rsp; call *%rdi; leave; ret");
}

int main(int count, char **arguments) {
    static _Alignas(16) char outside[STACK_BYTES];
    _Alignas(16) char local[STACK_BYTES];
    char *stack = strcmp(arguments[2], "local") ? outside : local;
    rows = atol(arguments[1]);
    table = malloc(rows * sizeof *table);
    for (unsigned long row = 0; row < rows; row++) table[row] = row;
    gather();
    memset(stack, PAINT, STACK_BYTES);
    call_on(gather, stack + STACK_BYTES);
    int unused = 0;
    while (stack[unused] == PAINT) unused++;
    printf("%d\n", STACK_BYTES - unused);
}
