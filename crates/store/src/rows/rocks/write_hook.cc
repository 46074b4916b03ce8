// A rate limiter for RocksDB that decides nothing itself. It calls the hook of write_hook.rs.

#include <memory>

#include "rocksdb/options.h"
#include "rocksdb/rate_limiter.h"

// This has the layout of `Hook` in write_hook.rs.
struct TidemarkHook {
  void* closure;
  void (*call)(void* closure, int64_t bytes);
  void (*drop)(void* closure);
  int64_t piece_bytes;
};

namespace {

using rocksdb::Env;

class Limiter final : public rocksdb::RateLimiter {
 public:
  explicit Limiter(TidemarkHook hook) : hook_(hook) {}
  ~Limiter() override { hook_.drop(hook_.closure); }

  using RateLimiter::Request;
  void Request(int64_t bytes, Env::IOPriority) override { hook_.call(hook_.closure, bytes); }
  int64_t GetSingleBurstBytes() const override { return hook_.piece_bytes; }

  // RocksDB asks for the rate only as a default for `delayed_write_rate`, which is set, and calls
  // none of the others.
  int64_t GetBytesPerSecond() const override { return 0; }
  void SetBytesPerSecond(int64_t) override {}
  int64_t GetTotalBytesThrough(Env::IOPriority) const override { return 0; }
  int64_t GetTotalRequests(Env::IOPriority) const override { return 0; }

 private:
  const TidemarkHook hook_;
};

}  // namespace

// The C API's `rocksdb_options_t` is a struct whose only member is an `Options`.
extern "C" void tidemark_set_write_hook(rocksdb::Options* options, TidemarkHook hook) {
  options->rate_limiter = std::make_shared<Limiter>(hook);
}
