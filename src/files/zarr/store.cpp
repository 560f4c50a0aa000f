#include "files/zarr/store.hpp"

#include <zip.h>

#include <cstring>
#include <fstream>
#include <set>

namespace tarn::files::zarr {
namespace {

class FolderStore : public Store {
 public:
  // A broken link is a file that should be there, so it goes on to fail.
  bool contains(const Path& file) const override {
    Path found = file;
    while (!std::filesystem::exists(std::filesystem::symlink_status(found)) &&
           found.has_relative_path())
      found = found.parent_path();
    if (found != file && !std::filesystem::exists(found))
      fail("{} is a link that leads to nothing", found.string());
    return found == file;
  }

  std::vector<Path> folders_in(const Path& folder) const override {
    std::vector<Path> folders;
    for (const auto& entry : std::filesystem::directory_iterator(folder))
      if (entry.is_directory() || !entry.exists()) folders.push_back(entry);
    return folders;
  }

  std::uint64_t size_of(const Path& file) const override {
    std::error_code error;
    const std::uint64_t size = std::filesystem::file_size(file, error);
    if (error) fail("cannot open {}: {}", file.string(), error.message());
    return size;
  }

 private:
  void read_into(const Path& file, std::uint64_t offset, Data& contents) const override {
    std::ifstream input(file, std::ios::binary);
    input.seekg(static_cast<std::streamoff>(offset));
    if (!input.read(reinterpret_cast<char*>(contents.data()), std::ssize(contents)))
      fail("cannot read {}: {}", file.string(), std::strerror(errno));
  }
};

class ZipStore : public Store {
 public:
  explicit ZipStore(const Path& path)
      : archive_(zip_open(path.c_str(), ZIP_RDONLY, nullptr), zip_discard) {
    if (!archive_) fail("it is a zip file that is truncated or damaged");
    // zarr-python rewrites a file by adding it again, so the last of a name counts.
    for (zip_int64_t k = 0; k < zip_get_num_entries(archive_.get(), 0); ++k) {
      zip_stat_t entry;
      if (zip_stat_index(archive_.get(), k, 0, &entry) != 0)
        fail("{}", zip_strerror(archive_.get()));
      std::string name = entry.name;
      std::ranges::replace(name, '\\', '/');  // As some programs on Windows write them.
      entries_[(path / Path(name).relative_path()).lexically_normal()] = entry;
    }
  }

  bool contains(const Path& file) const override { return entries_.contains(file); }

  std::vector<Path> folders_in(const Path& folder) const override {
    const std::string prefix = folder / "";
    std::set<std::string> folders;
    for (auto at = entries_.lower_bound(prefix);
         at != entries_.end() && at->first.starts_with(prefix); ++at) {
      const std::size_t end = at->first.find('/', prefix.size());
      if (end != std::string::npos && end > prefix.size()) folders.insert(at->first.substr(0, end));
    }
    return {folders.begin(), folders.end()};
  }

  std::uint64_t size_of(const Path& file) const override { return entries_.at(file).size; }

 private:
  void read_into(const Path& file, std::uint64_t offset, Data& contents) const override {
    const zip_stat_t& entry = entries_.at(file);
    const std::unique_ptr<zip_file_t, int (*)(zip_file_t*)> input(
        zip_fopen_index(archive_.get(), entry.index, 0), zip_fclose);
    if (!input) fail("cannot open {}: {}", file.string(), zip_strerror(archive_.get()));
    const auto take = [&](Data& bytes) {
      return bytes.empty() ||
             zip_fread(input.get(), bytes.data(), bytes.size()) == std::ssize(bytes);
    };
    const bool can_seek = offset > 0 && entry.comp_method == ZIP_CM_STORE;
    Data skipped(can_seek ? 0 : offset);
    bool is_sound =
        (can_seek ? zip_fseek(input.get(), static_cast<zip_int64_t>(offset), SEEK_SET) == 0
                  : take(skipped)) &&
        take(contents);
    // The checksum is compared on reaching the end.
    if (char beyond = 0; is_sound && contents.size() == entry.size)
      is_sound = zip_fread(input.get(), &beyond, 1) == 0;
    if (!is_sound)
      fail("{} is truncated or damaged: {}", file.string(), zip_file_strerror(input.get()));
  }

  std::unique_ptr<zip_t, void (*)(zip_t*)> archive_;
  std::map<std::string, zip_stat_t> entries_;
};

}  // namespace

Data Store::read(const Path& file, std::uint64_t offset, std::optional<std::uint64_t> size) const {
  const std::uint64_t length = size_of(file);
  if (offset > length || size.value_or(0) > length - offset) fail("{} is truncated", file.string());
  Data contents(size.value_or(length - offset));
  read_into(file, offset, contents);
  return contents;
}

bool is_zip(const Path& path) {
  std::string start(4, '\0');
  return std::filesystem::is_regular_file(path) &&
         std::ifstream(path, std::ios::binary).read(start.data(), std::ssize(start)) &&
         start == "PK\3\4";
}

std::unique_ptr<Store> open_store(const Path& path) {
  if (is_zip(path)) return std::make_unique<ZipStore>(path);
  return std::make_unique<FolderStore>();
}

void write_file(const Path& file, std::span<const std::byte> contents) {
  std::filesystem::create_directories(file.parent_path());
  std::ofstream output(file, std::ios::binary);
  output.write(reinterpret_cast<const char*>(contents.data()), std::ssize(contents));
  output.close();
  if (!output) fail("cannot write {}: {}", file.string(), std::strerror(errno));
}

}  // namespace tarn::files::zarr
