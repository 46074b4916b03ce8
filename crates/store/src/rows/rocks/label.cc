// Adds two properties to each table that RocksDB finishes. label.rs says what they are for.

#include <algorithm>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "rocksdb/options.h"
#include "rocksdb/table_properties.h"

extern "C" void tidemark_note_table_key();

namespace {

using rocksdb::Slice;
using rocksdb::Status;
using rocksdb::UserCollectedProperties;

struct Property {
  std::string name;
  std::mutex mutex;
  std::string value;
};

class Collector final : public rocksdb::TablePropertiesCollector {
 public:
  explicit Collector(std::shared_ptr<Property> property) : property_(std::move(property)) {}

  Status AddUserKey(const Slice&, const Slice&, rocksdb::EntryType, rocksdb::SequenceNumber,
                    uint64_t) override {
    return Status::OK();
  }

  Status Finish(UserCollectedProperties* properties) override {
    std::lock_guard lock(property_->mutex);
    if (!property_->value.empty()) properties->emplace(property_->name, property_->value);
    return Status::OK();
  }

  UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return "TidemarkLabel"; }

 private:
  const std::shared_ptr<Property> property_;
};

class Factory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  explicit Factory(std::shared_ptr<Property> property) : property_(std::move(property)) {}

  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new Collector(property_);
  }
  const char* Name() const override { return "TidemarkLabel"; }

 private:
  const std::shared_ptr<Property> property_;
};

struct Copied {
  std::string name;
  // The first key and the end of each range, in ascending order.
  std::vector<std::string> bounds;
  size_t bytes_max;
};

// Its property has the format of a block of records, without restart points.
class Copier final : public rocksdb::TablePropertiesCollector {
 public:
  explicit Copier(Copied copied) : copied_(std::move(copied)) {}

  Status AddUserKey(const Slice& key, const Slice& value, rocksdb::EntryType type,
                    rocksdb::SequenceNumber sequence, uint64_t) override {
    tidemark_note_table_key();
    const auto& bounds = copied_.bounds;
    const auto next = std::find_if(bounds.begin(), bounds.end(),
                                   [&](const std::string& it) { return key.compare(it) < 0; });
    if ((next - bounds.begin()) % 2 == 0) return Status::OK();
    is_whole_ &= type == rocksdb::kEntryPut || type == rocksdb::kEntryDelete;
    is_whole_ &= block_.size() + key.size() + value.size() <= copied_.bytes_max;
    if (!is_whole_) return Status::OK();
    for (size_t number : {size_t{0}, key.size() + 8, value.size()}) {
      for (; number >= 128; number >>= 7) block_.push_back(static_cast<char>(number | 128));
      block_.push_back(static_cast<char>(number));
    }
    block_.append(key.data(), key.size());
    const uint64_t tail = sequence << 8 | (type == rocksdb::kEntryPut);
    for (int shift = 0; shift < 64; shift += 8) block_.push_back(static_cast<char>(tail >> shift));
    block_.append(value.data(), value.size());
    return Status::OK();
  }

  Status Finish(UserCollectedProperties* properties) override {
    if (is_whole_) properties->emplace(copied_.name, block_ + std::string(4, '\0'));
    return Status::OK();
  }

  UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return "TidemarkCopy"; }

 private:
  const Copied copied_;
  std::string block_;
  bool is_whole_ = true;
};

class CopierFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  explicit CopierFactory(Copied copied) : copied_(std::move(copied)) {}

  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new Copier(copied_);
  }
  const char* Name() const override { return "TidemarkCopy"; }

 private:
  const Copied copied_;
};

}  // namespace

struct TidemarkLabel {
  std::shared_ptr<Property> property = std::make_shared<Property>();
};

// The C API's `rocksdb_options_t` is a struct whose only member is an `Options`.
extern "C" TidemarkLabel* tidemark_label_add(rocksdb::Options* options, const char* name,
                                             size_t len) {
  auto* label = new TidemarkLabel;
  label->property->name.assign(name, len);
  options->table_properties_collector_factories.push_back(
      std::make_shared<Factory>(label->property));
  return label;
}

extern "C" void tidemark_label_set(const TidemarkLabel* label, const char* value, size_t len) {
  std::lock_guard lock(label->property->mutex);
  label->property->value.assign(value, len);
}

extern "C" void tidemark_label_drop(TidemarkLabel* label) { delete label; }

extern "C" void tidemark_copy_add(rocksdb::Options* options, const char* name, size_t name_len,
                                  const char* const* bounds, const size_t* lens, size_t count,
                                  size_t bytes_max) {
  Copied copied{{name, name_len}, {}, bytes_max};
  for (size_t at = 0; at < count; at++) copied.bounds.emplace_back(bounds[at], lens[at]);
  options->table_properties_collector_factories.push_back(
      std::make_shared<CopierFactory>(std::move(copied)));
}
