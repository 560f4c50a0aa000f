// Where a Zarr store's files are: in a folder, or in a zip file.
#pragma once

#include "files/dataset.hpp"

namespace tarn::files::zarr {

using Data = std::vector<std::byte>;

// A file in a zip has a path below the zip's own. It is for one thread at a time.
class Store {
 public:
  virtual ~Store() = default;

  virtual bool contains(const Path& file) const = 0;
  virtual std::vector<Path> folders_in(const Path& folder) const = 0;
  virtual std::uint64_t size_of(const Path& file) const = 0;

  // `size` bytes from `offset`, or all the rest. Throws if the file ends first.
  Data read(const Path& file, std::uint64_t offset = 0,
            std::optional<std::uint64_t> size = std::nullopt) const;

 private:
  virtual void read_into(const Path& file, std::uint64_t offset, Data& contents) const = 0;
};

// By its first bytes.
bool is_zip(const Path& path);

std::unique_ptr<Store> open_store(const Path& path);

// Makes the file's folder too.
void write_file(const Path& file, std::span<const std::byte> contents);

}  // namespace tarn::files::zarr
