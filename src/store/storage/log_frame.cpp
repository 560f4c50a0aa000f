#include "store/storage/log_frame.hpp"

#include <algorithm>
#include <cstddef>
#include <cstring>

#include "store/storage/checksum.hpp"
#include "store/storage/disk.hpp"

namespace tarn::storage {
namespace {

constexpr std::uint32_t kMagic = 0x676f6c54;  // "Tlog"
constexpr std::uint32_t kFrameVersion = 1;

// Every version keeps this header, so that a newer frame is never mistaken for a damaged one.
struct Header {
  std::uint32_t magic = kMagic;
  std::uint32_t version = kFrameVersion;
  std::uint64_t body_size = 0;
  std::uint64_t body_checksum = 0;
  std::uint64_t checksum = 0;
};

std::uint64_t header_checksum(const Header& header, const std::string& file_name) {
  return checksum_of(std::as_bytes(std::span(&header, 1)).first(offsetof(Header, checksum))) ^
         checksum_of(std::as_bytes(std::span(file_name)));
}

}  // namespace

std::uint64_t frame_size(const Payload& body) {
  return round_up_to_page(sizeof(Header) + size_of(body));
}

Buffer seal_frame(const Payload& body, const std::string& file_name, std::uint64_t size) {
  TARN_CHECK(size >= frame_size(body));
  const auto out = MutableBuffer::for_transfer(size);
  std::byte* const begin = out.data() + sizeof(Header);
  std::byte* end = begin;
  for (const Buffer& piece : body) end = std::copy_n(piece.data(), piece.size(), end);
  std::fill(end, out.data() + size, std::byte{0});

  Header header{.body_size = size_of(body), .body_checksum = checksum_of({begin, end})};
  header.checksum = header_checksum(header, file_name);
  std::memcpy(out.data(), &header, sizeof header);
  return out.freeze();
}

Result<std::vector<FoundFrame>> find_frames(const Buffer& contents, const std::string& file_name) {
  std::vector<FoundFrame> found;
  for (std::uint64_t offset = 0; offset + kPageSize <= contents.size();) {
    Header header;
    std::memcpy(&header, contents.data() + offset, sizeof header);
    const std::uint64_t body_offset = offset + sizeof header;
    offset += kPageSize;
    if (header.magic != kMagic || header.checksum != header_checksum(header, file_name)) continue;
    if (header.version != kFrameVersion) {
      return fault(Code::kDenied,
                   "{} has format version {}, and this build reads only version {}. Nothing was "
                   "changed; run the version of Tarn that wrote it",
                   file_name, header.version, kFrameVersion);
    }
    if (header.body_size > contents.size() - body_offset) continue;
    const Bytes body = contents.bytes().subspan(body_offset, header.body_size);
    if (checksum_of(body) != header.body_checksum) continue;
    // A copy, so that an entry that stays in memory does not hold the whole file there.
    auto frame = wire::decode<LogFrame>(Buffer::copy_of(body));
    if (!frame) continue;
    offset = round_up_to_page(body_offset + header.body_size);
    found.push_back({std::move(*frame), offset});
  }
  return found;
}

}  // namespace tarn::storage
