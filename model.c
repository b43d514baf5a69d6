// A partition's loop, with blocks of 16 KiB: stores straight into them, or through small stages.
#include <immintrin.h>
#include <omp.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
typedef uint64_t u; enum { K = 1024, B = 16384, P = B + 256, N = 1 << 15, FREE = 256 };
typedef struct { u t[K][2], home[K], cur[K], fr[FREE], fi, S; char *sink; } T;
static void *big(u n) { n = (n + (2 << 20) - 1) & -(2 << 20); void *p = aligned_alloc(2 << 20, n); madvise(p, n, MADV_HUGEPAGE); return memset(p, 1, n); }
__attribute__((noinline)) static void swap(T *s, u k, u a) { u old = s->home[k] + a - B; memcpy(s->sink + s->fi % 16 * B, (void *)s->fr[(s->fi + FREE / 2) % FREE], B); s->home[k] = s->fr[s->fi % FREE] - a; s->fr[s->fi++ % FREE] = old; }
__attribute__((always_inline)) static inline void run(T *s, u *in, int S, int nt) {
  volatile u z = 0, sh = 22, lg = __builtin_ctz(S), sp = 0; u *volatile cur = s->cur; 
  for (u e = 0; e < N; e++) {
    u k = ((uint32_t *)in)[2 * e + z] >> sh, a = (cur + z)[k]++ * 8; if (a < sp) abort();
    u *t = s->t[k + z]; if (t[0] != a) abort();
    if (((a - 1) ^ (a + 7)) >> lg) {
      if (S < B) { __m128i *f = (void *)(t[1] + a - S), *to = (void *)(s->home[k] + a - S);
        for (int i = 0; i < S / 16; i++) if (nt) _mm_stream_si128(to + i, f[i]); else to[i] = f[i];
        t[1] -= S; if (a % B == 0) swap(s, k, a); }
      else swap(s, k, a), t[1] = s->home[k];
    }
    t[0] = a + 8; u p = t[1] + a; if (S == B && nt == 1) _mm_prefetch((char *)p + 64, _MM_HINT_T1); if (S == B && nt == 2) _mm_prefetch((char *)p + 64, _MM_HINT_T0);
    *(u *)p = in[e];
  }
}
int main() {
  int modes[][2] = {{B, 0}, {B, 1}, {B, 2}, {64, 1}, {128, 1}, {256, 1}, {128, 0}};
  for (int m = 0; m < 7; m++) { double total = 0; int S = modes[m][0];
#pragma omp parallel reduction(+ : total)
    { T *s = big(sizeof *s); char *mem = big((K + FREE) * P), *st = big(K * 256); u *src = big(64 * N * 8), *in = big(8 * N * 8), x = 88172645463325252; s->sink = big(16 * B); s->fi = 0;
      for (u i = 0; i < 64 * N; i++) x ^= x << 13, x ^= x >> 7, x ^= x << 17, src[i] = x;
      for (u k = 0; k < K; k++) { u b = (k + 1) << 30, a = b + src[k] % 64 * 256 + 8; s->cur[k] = a / 8; s->t[k][0] = a; s->home[k] = (u)mem + k * P - b; s->t[k][1] = S < B ? (u)st + k * S - (a - 8) : s->home[k]; }
      for (u i = 0; i < FREE; i++) s->fr[i] = (u)mem + (K + i) * P;
      double t = omp_get_wtime();
      for (u c = 0; c < 1000; c++) { u *p = memcpy(in + c % 8 * N, src + c % 64 * N, N * 8);
        switch (m) { case 0: run(s, p, B, 0); break; case 1: run(s, p, B, 1); break; case 2: run(s, p, B, 2); break; case 3: run(s, p, 64, 1); break; case 4: run(s, p, 128, 1); break; case 5: run(s, p, 256, 1); break; default: run(s, p, 128, 0); } }
      total += (omp_get_wtime() - t) / omp_get_num_threads(); }
    printf("%d/%d %.2f  ", S, modes[m][1], total * 1e9 / (1000. * N)); }
  puts("ns");
}
