// flushes FILE DESIGN RATE SECONDS ZEROES: how long an entry of 1,750 bytes waits until it may be acknowledged.
// Entries arrive evenly. FILE is filled first. With ZEROES > 0, a thread fills a second file at the entries' pace, in pieces of so many KiB.
// For timing only: nothing reads the marks.
//   today    buffered; the mark rides with the next batch's fdatasync
//   first    the same, but the mark is sent first, and is awaited by itself before that fdatasync
//   beside   buffered; the thread that has synced a batch writes its mark (O_DIRECT, O_DSYNC), and a second takes the next batch
//   bufN     N + N threads: N buffered batches (RWF_DSYNC) and N direct marks may be in flight
//   ringN    direct, by io_uring: N batches and N marks may be in flight. pollN does not sleep
//   inline   direct; the mark is the first bytes of the next batch
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/io_uring.h>
#include <nmmintrin.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
#define SIZE (384L << 20)
#define BATCH (4L << 20)
#define ENTRY 1750
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static int cmp(const void *a, const void *b) { return (*(float *)a > *(float *)b) - (*(float *)a < *(float *)b); }
static double t0, rate, trip; static long total, taken, requests, at = 1 << 21, piece; static volatile long acked; static float *waits;
static int buffered, direct, depth; static char *source, *block, *path;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER, lane = PTHREAD_MUTEX_INITIALIZER;
static void ack(long through) { for (double t = now(); acked < through; acked++) waits[acked] = t - t0 - acked / rate; }
static long due(void) { long n = (now() - t0) * rate + 1; return n < total ? n : total; }
typedef struct { long first, through, at, len; } Batch;
static Batch take(void) {
  long n = due() - taken; if (n > 2000) n = 2000;
  Batch b = {taken, taken + n, at, (n * ENTRY + 4095) & ~4095L}; if (at + b.len > SIZE) b.at = 1 << 21;
  at = b.at + b.len; taken += n; requests += n > 0; return b;
}
static void encode(Batch b, char *to) { memcpy(to, source + b.first * ENTRY % (60 << 20), b.len); }
static void mark(int fd, long n) { pwrite(fd, block, 4096, n % 16 * 4096); requests++; }
static void *fill(void *_) {
  char name[999], *zeroes = aligned_alloc(4096, piece); memset(zeroes, 0, piece); sprintf(name, "%s.z", path);
  int fd = open(name, O_RDWR | O_CREAT | O_DIRECT, 0600); unlink(name); fallocate(fd, 0, 0, total * ENTRY + BATCH);
  for (long o = 0; acked < total; ) if (o < due() * ENTRY) o += pwrite(fd, zeroes, piece, o); else usleep(300);
  return 0;
}
static void *beside(void *_) {
  char *buffer = aligned_alloc(4096, BATCH);
  while (taken < total) {
    pthread_mutex_lock(&lane);
    while (due() == taken && taken < total);
    Batch b = take(); encode(b, buffer); pwrite(buffered, buffer, b.len, b.at); fdatasync(buffered);
    pthread_mutex_unlock(&lane);
    pthread_mutex_lock(&lock); mark(direct, requests); ack(b.through); pthread_mutex_unlock(&lock);
  }
  return 0;
}
static double latest; static long begun, ended, throughs[64], synced; static char done[64];
static void *chains(void *_) {
  char *buffer = aligned_alloc(4096, BATCH); prctl(PR_SET_TIMERSLACK, 1);
  while (taken < total) {
    pthread_mutex_lock(&lane);
    double wait = latest + trip / depth - now(); if (wait > 2e-5) usleep(wait * 1e6);
    while (due() == taken && taken < total);
    double began = latest = now(); Batch b = take(); long n = begun++; throughs[n % 64] = b.through;
    pthread_mutex_unlock(&lane);
    encode(b, buffer); pwritev2(buffered, &(struct iovec){buffer, b.len}, 1, b.at, RWF_DSYNC);
    pthread_mutex_lock(&lock);
    double t = now() - began; trip = !trip ? t : trip * (t > trip ? 1.01 : 0.99);
    long before = synced; for (done[n % 64] = 1; done[ended % 64]; ended++) done[ended % 64] = 0, synced = throughs[ended % 64];
    long through = synced; pthread_mutex_unlock(&lock);
    if (through > before) { mark(direct, n); pthread_mutex_lock(&lock); ack(through); pthread_mutex_unlock(&lock); }
  }
  return 0;
}
static void ring(int polls) {
  struct io_uring_params p = {.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN}; int ring = syscall(SYS_io_uring_setup, 64, &p);
  char *r = mmap(0, 1 << 12, 3, MAP_SHARED, ring, 0), *buffers = aligned_alloc(4096, 16 * BATCH);
  struct io_uring_sqe *sqes = mmap(0, 64 * 64, 3, MAP_SHARED, ring, IORING_OFF_SQES);
  volatile unsigned *sq_tail = (void *)(r + p.sq_off.tail), *array = (void *)(r + p.sq_off.array), *head = (void *)(r + p.cq_off.head), *tail = (void *)(r + p.cq_off.tail);
  long marked = 0, marks = 0; double began[64];
#define SUBMIT(from, length, offset, data) do { unsigned i = *sq_tail & 63; array[i] = i; \
    sqes[i] = (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = direct, .addr = (long)(from), .len = length, .off = offset, .user_data = data}; \
    __sync_synchronize(); ++*sq_tail; syscall(SYS_io_uring_enter, ring, 1, 0, 0, 0, 0); } while (0)
  while (acked < total) {
    if (marks < depth && marked < synced) { marks++; marked = synced; SUBMIT(block, 4096, requests % 16 * 4096, marked * 2 + 1); requests++; }
    double wait = begun == ended ? 0 : latest + trip / depth - now();
    if (begun - ended < depth && wait <= 0 && due() > taken) {
      latest = began[begun % 64] = now(); Batch b = take(); char *buffer = buffers + begun % depth * BATCH; encode(b, buffer);
      throughs[begun % 64] = b.through; SUBMIT(buffer, b.len, b.at, begun * 2); begun++; continue;
    }
    struct __kernel_timespec timeout = {0, begun - ended < depth ? (wait > 1e-5 ? wait : 1e-5) * 1e9 : 1e8};
    struct io_uring_getevents_arg arg = {.ts = (long)&timeout};
    syscall(SYS_io_uring_enter, ring, 0, !polls, IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG, &arg, sizeof arg);
    if (polls && *head == *tail) sched_yield();
    for (; *head != *tail; ++*head) {
      struct io_uring_cqe *c = (struct io_uring_cqe *)(r + p.cq_off.cqes) + (*head & (p.cq_entries - 1)); long n = c->user_data / 2;
      if (c->res <= 0) exit(printf("failed: %d\n", c->res));
      if (c->user_data & 1) { marks--; ack(n); continue; }
      double t = now() - began[n % 64]; trip = !trip ? t : trip * (t > trip ? 1.01 : 0.99);
      for (done[n % 64] = 1; done[ended % 64]; ended++) done[ended % 64] = 0, synced = throughs[ended % 64];
    }
  }
}
static double cpu(void) { struct timespec t; clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int argc, char **argv) {
  char *design = argv[2], *buffer = aligned_alloc(4096, BATCH); path = argv[1]; rate = atof(argv[3]); total = rate * atof(argv[4]); piece = atol(argv[5]) << 10;
  waits = calloc(total, 4); memset(buffer, 1, BATCH); block = aligned_alloc(4096, 4096); source = memset(malloc(64 << 20), 1, 64 << 20);
  int fd = open(path, O_RDWR | O_CREAT | O_DIRECT, 0600);
  if (lseek(fd, 0, SEEK_END) < SIZE) for (long o = 0; o < SIZE; o += BATCH) pwrite(fd, buffer, BATCH, o);
  fsync(fd); posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
  buffered = open(path, O_RDWR); direct = open(path, O_RDWR | O_DIRECT | O_DSYNC); depth = atoi(design + strcspn(design, "123456789"));
  pthread_t t[16], filler; int threads = 0; double cpu0 = cpu(); t0 = now();
  if (piece) pthread_create(&filler, 0, fill, 0);
  if (!strcmp(design, "beside")) while (threads < 2) pthread_create(t + threads++, 0, beside, 0);
  else if (!strncmp(design, "buf", 3)) while (threads < 2 * depth) pthread_create(t + threads++, 0, chains, 0);
  else if (depth) ring(design[0] == 'p');
  else for (long round = 0; acked < total; round++) {
    if (due() == taken && acked == taken) continue;
    Batch b = take();
    if (!strcmp(design, "inline")) { encode(b, buffer); pwrite(direct, buffer, b.len ?: 4096, b.at); ack(b.first); continue; }
    int is_first = !strcmp(design, "first");
    mark(buffered, round % 2);
    if (is_first) sync_file_range(buffered, 0, 8192, SYNC_FILE_RANGE_WRITE);
    encode(b, buffer); pwrite(buffered, buffer, b.len, b.at);
    if (is_first) {
      static char *map; if (!map) map = mmap(0, 8192, PROT_READ, MAP_SHARED, buffered, 0);
      sync_file_range(buffered, b.at, b.len, SYNC_FILE_RANGE_WRITE); msync(map, 8192, MS_SYNC); ack(b.first);
    }
    fdatasync(buffered); ack(b.first);
  }
  while (threads) pthread_join(t[--threads], 0);
  double seconds = now() - t0; qsort(waits, total, 4, cmp);
  printf("%.2f %.2f %.0f %.2f\n", waits[total / 2] * 1e3, waits[total / 100 * 99] * 1e3, requests / seconds, (cpu() - cpu0) / seconds);
}
