#include "store/storage/log_list.hpp"

#include "base/wire.hpp"
#include "store/storage/checksum.hpp"

namespace tarn::storage {
namespace {

constexpr std::uint8_t kListVersion = 1;

// The version, the checksum and the encoded names. Bytes of an earlier list may follow.
using Stored = std::tuple<std::uint8_t, std::uint64_t, Buffer>;

}  // namespace

Status mixed_folder(const std::string& folder, const std::string& file) {
  return fault(Code::kInvalid,
               "{} mixes files of two times, as if a backup was copied over it: {} is not of the "
               "others' time. Nothing changed; delete the folder, and then put the backup there",
               folder, file);
}

std::optional<std::set<std::string>> read_log_list(Disk& disk) {
  const auto file = disk.open(kLogListName, {});
  const auto size = file.ok() ? (*file)->size() : file.status();
  if (!size.ok()) return std::nullopt;
  std::vector<std::byte> bytes(*size);
  if (!(*file)->read(0, bytes).ok()) return std::nullopt;
  wire::Reader reader(Buffer::copy_of(Bytes(bytes)));
  Stored stored;
  reader.get(stored);
  const auto& [version, checksum, names] = stored;
  if (!reader.ok() || version != kListVersion || checksum != checksum_of(names.bytes()))
    return std::nullopt;
  return wire::decode<std::set<std::string>>(names);
}

Status write_log_list(Disk& disk, const std::set<std::string>& names) {
  const Buffer encoded = wire::encode_flat(names);
  const Buffer bytes =
      wire::encode_flat(Stored{kListVersion, checksum_of(encoded.bytes()), encoded});
  const auto file = disk.open(kLogListName, {.create = true});
  Status status = file.ok() ? (*file)->write(0, bytes.bytes()) : file.status();
  if (status.ok()) status = (*file)->sync();
  return status.code == Code::kNoSpace ? disk.remove(kLogListName) : status;
}

}  // namespace tarn::storage
