#include "simworld/disk.hpp"

#include <utility>

namespace tarn::sim {

using storage::kPageSize;

class Disk::File final : public storage::File {
 public:
  File(Disk& disk, std::shared_ptr<FileContents> contents, bool direct)
      : disk_(disk), contents_(std::move(contents)), direct_(direct) {}

  Result<std::uint64_t> size() override { return contents_->size(); }

  Status read(std::uint64_t offset, std::span<std::byte> out) override {
    check_alignment(offset, out);
    if (!out.empty() && offset + out.size() > contents_->size()) {
      return fault(Code::kCorrupt, "a simulated file ends before byte {}", offset + out.size());
    }
    contents_->read(offset, out);
    return {};
  }

  Status write_pieces(std::uint64_t offset, std::span<const Bytes> pieces) override {
    std::vector<std::byte> joined;
    for (const Bytes piece : pieces) {
      check_alignment(offset + joined.size(), piece);
      joined.insert(joined.end(), piece.begin(), piece.end());
    }
    const Bytes bytes = joined;
    if (Status status = disk_.begin_change(); !status.ok()) return status;
    const std::uint64_t room = *disk_.free_bytes() / kPageSize * kPageSize;
    if (!bytes.empty() && room > 0)
      contents_->write(offset, bytes.first(std::min(room, bytes.size())));
    return bytes.size() <= room ? Status{} : full();
  }

  Status sync() override {
    if (Status status = disk_.begin_change(); !status.ok()) return status;
    if (disk_.sync_will_fail_) {
      contents_->lose_power(disk_.random_);
      disk_.failed_ = true;
      return fault(Code::kIo, "a simulated sync failed");
    }
    contents_->sync();
    return {};
  }

  // Like a file system that can't reserve space: a later write may still find the disk full.
  Status allocate(std::uint64_t offset, std::uint64_t size) override {
    if (Status status = disk_.begin_change(); !status.ok()) return status;
    if (offset + size <= contents_->size()) return {};
    if (offset + size - contents_->size() > *disk_.free_bytes()) return full();
    contents_->resize(offset + size);
    return {};
  }

  Status punch(std::uint64_t offset, std::uint64_t size) override {
    Status status = disk_.begin_change();
    if (status.ok()) contents_->zero(offset, size);
    return status;
  }

  Status truncate(std::uint64_t size) override {
    Status status = disk_.begin_change();
    if (status.ok()) contents_->resize(size);
    return status;
  }

 private:
  static Status full() { return fault(Code::kNoSpace, "the simulated disk is full"); }

  void check_alignment(std::uint64_t offset, Bytes bytes) const {
    const auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
    TARN_CHECK(!direct_ || (offset | bytes.size() | address) % kPageSize == 0);
  }

  Disk& disk_;
  std::shared_ptr<FileContents> contents_;
  bool direct_;
};

void Disk::restart() {
  failed_ = sync_will_fail_ = false;
  stopped_ = nullptr;
}

void Disk::lose_power() {
  restart();
  for (const auto& [name, contents] : files_) contents->lose_power(random_);
}

Disk::Image Disk::image() const {
  Image image;
  for (const auto& [name, contents] : files_) (image[name] = *contents).lose_power(random_);
  return image;
}

void Disk::restore(const Image& image) {
  has_lost_data_ = true;
  restart();
  files_.clear();
  for (const auto& [name, contents] : image)
    files_[name] = std::make_shared<FileContents>(contents);
}

bool Disk::corrupt(const std::string& prefix) {
  has_lost_data_ = true;
  std::vector<FileContents*> candidates;
  for (const auto& [name, contents] : files_) {
    if (name.starts_with(prefix) && contents->bytes_stored() > 0)
      candidates.push_back(contents.get());
  }
  return !candidates.empty() && random_.pick(candidates)->corrupt(random_);
}

void Disk::stop_after(std::uint64_t changes, Task stopped) {
  changes_left_ = changes;
  stopped_ = std::move(stopped);
}

std::uint64_t Disk::bytes_stored(const std::string& prefix) const {
  std::uint64_t bytes = 0;
  for (const auto& [name, contents] : files_) {
    if (name.starts_with(prefix)) bytes += contents->bytes_stored();
  }
  return bytes;
}

Status Disk::begin_change() {
  if (stopped_ && changes_left_-- == 0) {
    failed_ = true;
    std::exchange(stopped_, nullptr)();
  }
  return failed_ ? fault(Code::kIo, "the simulated disk has failed") : Status{};
}

Result<std::vector<std::string>> Disk::list(const std::string& prefix) {
  std::vector<std::string> names;
  for (const auto& [name, contents] : files_) {
    if (name.starts_with(prefix)) names.push_back(name);
  }
  return names;
}

Result<std::shared_ptr<storage::File>> Disk::open(const std::string& name,
                                                  storage::OpenOptions options) {
  if (!files_.contains(name)) {
    if (!options.create) return fault(Code::kNotFound, "there is no simulated file {}", name);
    if (Status status = begin_change(); !status.ok()) return status;
    files_[name] = std::make_shared<FileContents>();
  }
  return {std::make_shared<File>(*this, files_[name], options.direct)};
}

Status Disk::rename(const std::string& from, const std::string& to) {
  if (Status status = begin_change(); !status.ok()) return status;
  auto file = files_.extract(from);
  if (!file) return fault(Code::kNotFound, "there is no simulated file {}", from);
  files_[to] = std::move(file.mapped());
  return {};
}

Status Disk::remove(const std::string& name) {
  Status status = begin_change();
  if (status.ok()) files_.erase(name);
  return status;
}

Result<std::uint64_t> Disk::free_bytes() { return capacity_ - std::min(capacity_, bytes_stored()); }

}  // namespace tarn::sim
