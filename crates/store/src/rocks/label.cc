// Adds one property to each table that RocksDB finishes. label.rs says what it is for.

#include <memory>
#include <mutex>
#include <string>

#include "rocksdb/options.h"
#include "rocksdb/table_properties.h"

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
