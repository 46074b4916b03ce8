// Four ways to read the blocks that a batch of writes has missed. Usage: misses FILE WAY
// A batch of 6 random reads of 1,800 bytes arrives every 240 us, which is 25,000 reads a second, for 2 s.
#define _GNU_SOURCE
#include <fcntl.h>
#include <liburing.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { BATCH = 6, READS = 50004, LEN = 1800, THREADS = 32, PERIOD_NS = 240000 };
static long offsets[READS], due[READS], took[READS];
static int fd, per_job;
static sem_t jobs;
static atomic_int next_read, done;
static struct io_uring ring;
static char buffers[1024][8192] __attribute__((aligned(4096)));

static long now(clockid_t clock) { struct timespec t; clock_gettime(clock, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
static int by_value(const void* a, const void* b) { return (*(long*)a > *(long*)b) - (*(long*)a < *(long*)b); }
static void finish(int read) { took[read] = now(CLOCK_MONOTONIC) - due[read]; done++; }

static void* block(void* _) {
  for (char buffer[LEN];;) {
    sem_wait(&jobs);
    int first = atomic_fetch_add(&next_read, per_job);
    for (int i = first; i < first + per_job; i++) if (pread(fd, buffer, LEN, offsets[i]) != LEN) abort();
    for (int i = first; i < first + per_job; i++) finish(i);
  }
}

static void* reap(void* _) {
  for (struct io_uring_cqe* cqe; !io_uring_wait_cqe(&ring, &cqe); io_uring_cqe_seen(&ring, cqe)) {
    if (cqe->res < LEN) abort();
    finish(cqe->user_data);
  }
  abort();
}

int main(int _, char** args) {
  const char* way = args[2];
  int is_direct = !strcmp(way, "uring-direct"), is_uring = !strncmp(way, "uring", 5), is_advised = !strcmp(way, "advise");
  fd = open(args[1], O_RDONLY | (is_direct ? O_DIRECT : 0));
  posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED), posix_fadvise(fd, 0, 0, POSIX_FADV_RANDOM);
  long size = lseek(fd, 0, SEEK_END) - 8192;
  for (int i = 0; i < READS; i++) offsets[i] = drand48() * size;
  per_job = is_advised ? BATCH : 1, sem_init(&jobs, 0, 0), prctl(PR_SET_TIMERSLACK, 1);
  if (is_uring && io_uring_queue_init(1024, &ring, 0)) abort();
  pthread_t thread;
  for (int i = 0; i < (is_uring ? 1 : is_advised ? 4 : THREADS); i++) pthread_create(&thread, 0, is_uring ? reap : block, 0);

  long cpu = now(CLOCK_PROCESS_CPUTIME_ID), at = now(CLOCK_MONOTONIC);
  for (int first = 0; first < READS; first += BATCH) {
    at += PERIOD_NS;
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){at / 1000000000, at % 1000000000}, 0);
    while (first - done > 900) usleep(50);
    for (int i = first; i < first + BATCH; i++) due[i] = now(CLOCK_MONOTONIC);
    for (int i = first; i < first + BATCH; i++) {
      if (is_advised) posix_fadvise(fd, offsets[i], LEN, POSIX_FADV_WILLNEED);
      else if (!is_uring) sem_post(&jobs);
      else {
        struct io_uring_sqe* sqe = io_uring_get_sqe(&ring);
        long skipped = is_direct ? offsets[i] % 512 : 0;
        io_uring_prep_read(sqe, fd, buffers[i % 1024], is_direct ? (skipped + LEN + 511) / 512 * 512 : LEN, offsets[i] - skipped);
        sqe->user_data = i;
      }
    }
    if (is_advised) sem_post(&jobs);
    if (is_uring) io_uring_submit(&ring);
  }
  while (done < READS) usleep(100);
  cpu = now(CLOCK_PROCESS_CPUTIME_ID) - cpu;
  qsort(took, READS, sizeof(long), by_value);
  printf("%-13s %5.1f us of CPU a read, p50 %5ld us, p99 %6ld us\n", way, cpu / 1e3 / READS, took[READS / 2] / 1000, took[READS * 99 / 100] / 1000);
}
