/* LD_PRELOAD, for x86-64: a slow crystal. CLOCK_MONOTONIC_RAW loses $SLOW_PPM millionths from its second $SLOW_SINCE on.
   The server calls the vDSO without libc, so this process's own copy of that is redirected. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long long ppm, since;

static int slow(clockid_t clock, struct timespec *time) {
    if (syscall(SYS_clock_gettime, clock, time)) return -22;
    if (clock != CLOCK_MONOTONIC_RAW) return 0;
    long long nanos = time->tv_sec * 1000000000LL + time->tv_nsec;
    nanos -= (nanos - since) / 1000 * ppm / 1000;
    *time = (struct timespec){nanos / 1000000000, nanos % 1000000000};
    return 0;
}

__attribute__((constructor)) static void redirect(void) {
    ppm = atoll(getenv("SLOW_PPM"));
    since = atoll(getenv("SLOW_SINCE")) * 1000000000LL;
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime"), *target = slow;
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0}; /* mov rax, target; jmp rax */
    memcpy(jump + 2, &target, 8);
    int memory = open("/proc/self/mem", O_RDWR);
    if (pwrite(memory, jump, sizeof jump, (off_t)entry) != sizeof jump) abort();
    close(memory);
}
