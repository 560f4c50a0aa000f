#include "worker/packed_launch.hpp"

#include <zstd.h>

namespace tarn::worker {
namespace {

constexpr std::size_t kMostCompressedPart = std::size_t{64} << 10;
constexpr std::size_t kMostUnpackedBytes = std::size_t{1} << 30;
constexpr int kCompressionLevel = 3;

// Turns each number into its difference from the one before, or back.
template <class Items, class Field>
void differ(Items& items, Field field, bool undo) {
  std::uint64_t before = 0;
  for (auto& item : items) {
    auto& place = field(item);
    const auto value = static_cast<std::uint64_t>(place);
    place = static_cast<std::remove_reference_t<decltype(place)>>(undo ? before + value
                                                                       : value - before);
    before = undo ? before + value : value;
  }
}

// A snapshot's indices differ only in their low bytes, so like bytes are put together.
void transpose_indices(std::vector<std::pair<GroupId, LogIndex>>& indices,
                       std::vector<std::uint8_t>& planes) {
  planes.resize(indices.size() * sizeof(LogIndex));
  for (std::size_t k = 0; k < indices.size(); ++k) {
    auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof(LogIndex)>>(indices[k].second);
    for (std::size_t plane = 0; plane < bytes.size(); ++plane)
      std::swap(bytes[plane], planes[plane * indices.size() + k]);
    indices[k].second = std::bit_cast<LogIndex>(bytes);
  }
}

using Contents = std::pair<StartLaunch, std::vector<std::uint8_t>>;

void differ_lists(Contents& contents, bool undo) {
  StartLaunch& launch = contents.first;
  const auto group = [](auto& entry) -> GroupId& { return entry.first; };
  differ(launch.nodes, std::identity(), undo);
  if (!launch.briefing) return;
  transpose_indices(launch.briefing->spec.indices, contents.second);
  differ(launch.briefing->spec.indices, group, undo);
  differ(launch.briefing->homes.main, std::identity(), undo);
}

}  // namespace

PackedLaunch PackedLaunch::of(StartLaunch launch) {
  PackedLaunch result;
  if (launch.job.packed.size() > kMostCompressedPart) std::swap(result.packed, launch.job.packed);
  if (launch.job.globals.size() > kMostCompressedPart)
    std::swap(result.globals, launch.job.globals);
  Contents contents(std::move(launch), std::vector<std::uint8_t>());
  differ_lists(contents, false);
  const Buffer plain = wire::encode_flat(contents);
  std::vector<std::byte> bytes(ZSTD_compressBound(plain.size()));
  const std::size_t size =
      ZSTD_compress(bytes.data(), bytes.size(), plain.data(), plain.size(), kCompressionLevel);
  TARN_CHECK(ZSTD_isError(size) == 0);
  bytes.resize(size);
  result.compressed = Buffer::adopt(std::move(bytes));
  return result;
}

Result<StartLaunch> PackedLaunch::unpacked() const {
  const auto size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  std::optional<Contents> contents;
  if (size <= kMostUnpackedBytes) {
    const MutableBuffer plain(size);
    if (ZSTD_decompress(plain.data(), size, compressed.data(), compressed.size()) == size)
      contents = wire::decode<Contents>(plain.freeze());
  }
  if (!contents) return fault(Code::kInvalid, "a worker was sent a launch that it can't unpack");
  differ_lists(*contents, true);
  StartLaunch& launch = contents->first;
  if (!packed.empty()) launch.job.packed = packed;
  if (!globals.empty()) launch.job.globals = globals;
  return std::move(launch);
}

}  // namespace tarn::worker
