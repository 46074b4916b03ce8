/* A network cable that takes its time, for kernels without netem.     cable TAP TAP SETTING
   It makes the two tap devices, and carries frames between them. The symbolic link SETTING, while it exists, says
   "DELAY JITTER LOSS": milliseconds each way, up to so many more, and the frames lost in a thousand. Frames keep their order. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

struct frame { struct frame *next; double due; ssize_t size; char bytes[]; };

static double now_ms(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}

int main(int argc, char **argv) {
    struct pollfd ends[2];
    struct frame *first[2] = {0}, *last[2] = {0};
    static char buffer[1 << 17];
    for (int i = 0; i < 2; i++) {
        struct ifreq device = {.ifr_flags = IFF_TAP | IFF_NO_PI};
        strncpy(device.ifr_name, argv[1 + i], IFNAMSIZ - 1);
        ends[i] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
        if (ioctl(ends[i].fd, TUNSETIFF, &device)) return perror("tap"), 1;
    }
    for (;;) {
        char setting[64] = "";
        double delay = 0, jitter = 0, loss = 0;
        poll(ends, 2, first[0] || first[1] ? 1 : -1);
        if (readlink(argv[3], setting, sizeof setting - 1) > 0) sscanf(setting, "%lf %lf %lf", &delay, &jitter, &loss);
        for (int i = 0; i < 2; i++) {
            for (ssize_t size; (size = read(ends[i].fd, buffer, sizeof buffer)) > 0;) {
                if (drand48() * 1000 < loss) continue;
                struct frame *f = malloc(sizeof *f + size);
                *f = (struct frame){0, now_ms() + delay + drand48() * jitter, size};
                memcpy(f->bytes, buffer, size);
                *(first[i] ? &last[i]->next : &first[i]) = f;
                last[i] = f;
            }
            for (struct frame *f; (f = first[i]) && f->due <= now_ms(); free(f)) {
                first[i] = f->next;
                (void)!write(ends[1 - i].fd, f->bytes, f->size);
            }
        }
    }
}
