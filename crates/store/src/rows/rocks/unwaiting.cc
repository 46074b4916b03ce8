// A file system for RocksDB on which a thread can read without waiting. See unwaiting.rs.

#include <memory>
#include <string>

// This one is not among the public headers. Only it leads to the descriptor of an open table.
#include "env/io_posix.h"
#include "rocksdb/env.h"
#include "rocksdb/file_system.h"
#include "rocksdb/options.h"

// It has the layout of `Hooks` in unwaiting.rs.
struct TidemarkReadHooks {
  // Returns false if the thread must not wait, which then counts as a miss.
  bool (*may_wait)();
  bool (*must_not_wait)();
  bool (*read_cached)(int fd, uint64_t offset, char* buffer, size_t len);
};

// See write_hook.cc.
void TidemarkWriteInPieces(std::unique_ptr<rocksdb::FSWritableFile>* file, const rocksdb::FileOptions& options);

namespace {

using namespace rocksdb;

IOStatus Miss() { return IOStatus::Busy("the read would wait for the disk"); }

struct Descriptor : PosixRandomAccessFile {
  // The default file system makes no other kind of file, unless tables are mapped into memory.
  static int Of(FSRandomAccessFile* file) {
    return static_cast<PosixRandomAccessFile*>(file)->*(&Descriptor::fd_);
  }
};

class File final : public FSRandomAccessFileOwnerWrapper {
 public:
  File(std::unique_ptr<FSRandomAccessFile> file, const TidemarkReadHooks& hooks)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), hooks_(hooks) {}

  IOStatus Read(uint64_t offset, size_t len, const IOOptions& options, Slice* result, char* scratch,
                IODebugContext* debug) const override {
    if (!hooks_.must_not_wait()) return target()->Read(offset, len, options, result, scratch, debug);
    const bool is_read = hooks_.read_cached(Descriptor::Of(target()), offset, scratch, len);
    *result = Slice(scratch, is_read ? len : 0);
    return is_read ? IOStatus::OK() : Miss();
  }

 private:
  const TidemarkReadHooks& hooks_;
};

class Files final : public FileSystemWrapper {
 public:
  explicit Files(TidemarkReadHooks hooks) : FileSystemWrapper(FileSystem::Default()), hooks_(hooks) {}
  const char* Name() const override { return "TidemarkFiles"; }

  IOStatus NewRandomAccessFile(const std::string& name, const FileOptions& options,
                               std::unique_ptr<FSRandomAccessFile>* file, IODebugContext* debug) override {
    if (options.use_mmap_reads) return IOStatus::NotSupported("mapped tables");
    if (!hooks_.may_wait()) return Miss();
    IOStatus status = target()->NewRandomAccessFile(name, options, file, debug);
    if (status.ok()) *file = std::make_unique<File>(std::move(*file), hooks_);
    return status;
  }

  IOStatus NewWritableFile(const std::string& name, const FileOptions& options, std::unique_ptr<FSWritableFile>* file,
                           IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(name, options, file, debug);
    if (status.ok()) TidemarkWriteInPieces(file, options);
    return status;
  }

 private:
  const TidemarkReadHooks hooks_;
};

}  // namespace

// The C API's `rocksdb_options_t` is a struct whose only member is an `Options`.
extern "C" void tidemark_set_read_hooks(rocksdb::Options* options, TidemarkReadHooks hooks) {
  // Like the default environment, whose threads it shares, it is never freed.
  static Env* const env = NewCompositeEnv(std::make_shared<Files>(hooks)).release();
  options->env = env;
}
