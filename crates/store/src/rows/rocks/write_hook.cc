// A rate limiter for RocksDB that decides nothing itself. It calls the hook of write_hook.rs.
// Also a file that sends each piece to the disk as soon as it is written.

#include <memory>

#include "rocksdb/file_system.h"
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

using namespace rocksdb;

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

// RocksDB's own range syncs stay 1 MiB behind the end of a file, so its last sync would send all of that at once.
class FileInPieces final : public FSWritableFileOwnerWrapper {
 public:
  FileInPieces(std::unique_ptr<FSWritableFile> file, uint64_t piece_bytes)
      : FSWritableFileOwnerWrapper(std::move(file)), piece_bytes_(piece_bytes) {}

  IOStatus Append(const Slice& bytes, const IOOptions& options, IODebugContext* debug) override {
    IOStatus status = target()->Append(bytes, options, debug);
    if (!status.ok()) return status;
    written_ += bytes.size();
    const uint64_t from = sent_, to = written_ / piece_bytes_ * piece_bytes_;
    sent_ = to;
    return to > from ? target()->RangeSync(from, to - from, options, debug) : status;
  }

  IOStatus Append(const Slice& bytes, const IOOptions& options, const DataVerificationInfo&,
                  IODebugContext* debug) override {
    return Append(bytes, options, debug);
  }

  IOStatus RangeSync(uint64_t, uint64_t, const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }

 private:
  const uint64_t piece_bytes_;
  uint64_t written_ = 0, sent_ = 0;
};

}  // namespace

// The file system of unwaiting.cc calls this for each new file.
void TidemarkWriteInPieces(std::unique_ptr<rocksdb::FSWritableFile>* file, const rocksdb::FileOptions& options) {
  if (options.bytes_per_sync > 0) *file = std::make_unique<FileInPieces>(std::move(*file), options.bytes_per_sync);
}

// The C API's `rocksdb_options_t` is a struct whose only member is an `Options`.
extern "C" void tidemark_set_write_hook(rocksdb::Options* options, TidemarkHook hook) {
  options->rate_limiter = std::make_shared<Limiter>(hook);
}
