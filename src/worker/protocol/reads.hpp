// How a launch's workers read each other's blocks.
#pragma once

#include "net/traffic.hpp"
#include "worker/job.hpp"
#include "worker/protocol/launch_ref.hpp"
#include "worker/workspace/snapshot.hpp"

namespace tarn::worker {

// Replies between workers carry what the cost model needs.
struct Load {
  float held_ns = 0;          // From the request's arrival to its reply.
  float backlog_ns = 0;       // The work waiting at the worker.
  std::uint32_t callers = 0;  // How many workers have shipped calls to it in this launch.
  TARN_FIELDS(held_ns, backlog_ns, callers)
};

// An element's block and offset in one word.
inline constexpr int kOffsetBits = 21;
inline std::uint64_t address_of(layout::Place place) {
  return place.block << kOffsetBits | place.offset;
}

// How an array's addresses are sent: in four bytes each, where they fit.
struct AddressForm {
  explicit AddressForm(const workspace::OpenArray& array)
      : offset_bits(std::bit_width(array.shape.elements() - 1)),
        size(array.layout.block_count() << offset_bits <= std::uint64_t{1} << 32 ? 4 : 8) {}

  Buffer pack(std::span<const std::uint64_t> addresses) const;
  layout::Place unpack(const std::byte*& in) const {
    const std::uint64_t word =
        size == 4 ? detail::unpack<std::uint32_t>(in) : detail::unpack<std::uint64_t>(in);
    return {word >> offset_bits, static_cast<std::uint32_t>(word & ((1U << offset_bits) - 1))};
  }

  int offset_bits;
  std::size_t size;
};

struct Gather {
  static constexpr net::Method kMethod = 601;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LaunchRef launch;
  Slot slot = 0;
  Buffer addresses;
  TARN_FIELDS(launch, slot, addresses)
  struct Reply {
    Load load;
    Buffer values;  // One Bits for each address.
    TARN_FIELDS(load, values)
  };
};

// Boxes of one home's blocks: for some calls, or all that a planned loop reads of them.
struct FetchParts {
  static constexpr net::Method kMethod = 621;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  struct BoxOfBlock {
    std::uint32_t block;
    std::array<std::uint32_t, kMaxRank> first;
    std::array<std::uint32_t, kMaxRank> count;

    detail::Lattice box() const {
      return {{first[0], first[1], first[2], first[3]}, {count[0], count[1], count[2], count[3]}};
    }
  };
  LaunchRef launch;
  std::vector<std::pair<Slot, Buffer>> parts;  // For each array, its boxes.
  TARN_FIELDS(launch, parts)
  struct Reply {
    Load load;
    std::vector<Buffer> values;  // For each array, the elements of its boxes, packed.
    TARN_FIELDS(load, values)
  };
};

// A worker that is not the block's home takes a copy first, and passes it on.
struct FetchBlock {
  static constexpr net::Method kMethod = 602;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  LaunchRef launch;
  Slot slot = 0;
  BlockNumber block = 0;
  std::optional<std::pair<Point4, Point4>> box;  // The first and count of a part to send, packed.
  bool encoded = false;                          // Whether the contents are wanted so.
  TARN_FIELDS(launch, slot, block, box, encoded)
  struct Reply {
    Load load;
    Buffer contents;  // Empty for zeros.
    TARN_FIELDS(load, contents)
  };
};

// The same for a stencil, whose bytes are counted apart.
struct FetchHalo : FetchBlock {
  static constexpr net::Method kMethod = 608;
};
static_assert(net::kind_of(FetchBlock::kMethod) == net::TrafficKind::kBlockCopies &&
              net::kind_of(FetchHalo::kMethod) == net::TrafficKind::kHalos);

// Whether the reply has just the parts and sizes that were asked for.
bool answers(const Gather::Reply& reply, const Gather& request, const workspace::Snapshot& arrays);
bool answers(const FetchParts::Reply& reply, const FetchParts& request,
             const workspace::Snapshot& arrays);
bool answers(const FetchBlock::Reply& reply, const FetchBlock& request,
             const workspace::Snapshot& arrays);

// The same number on every worker.
inline std::uint64_t key_of(const workspace::OpenArray& array, BlockNumber block) {
  return number(array.spec.id) << 32 ^ block;
}

}  // namespace tarn::worker
