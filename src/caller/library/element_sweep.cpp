#include "caller/library/element_sweep.hpp"

#include "tarn/error.hpp"

namespace tarn {

std::vector<std::byte> library::ElementSweep::packed() const {
  const Buffer encoded = wire::encode_flat(*this);
  return detail::packed(std::vector(encoded.bytes().begin(), encoded.bytes().end()));
}

namespace detail {
namespace {

constexpr int kLastAxis = kMaxRank - 1;

class LoadedSweep {
 public:
  explicit LoadedSweep(library::ElementSweep sweep)
      : sweep_(std::move(sweep)),
        kernel_(**worker::kernel_at(sweep_.by_tiles)),
        body_(kernel_.load(sweep_.body.data())) {
    for (int a = 0; a < kMaxRank; ++a) box_.count[a] = 2 * radius()[a] + 1;
    Index stride = box_.count[kLastAxis];
    for (int a = kLastAxis - 1; a >= 0; stride *= box_.count[a--]) {
      for (Index offset = -kLargestRadius; offset <= kLargestRadius; ++offset)
        places_[a].push_back(std::clamp<Index>(offset + radius()[a], 0, 2 * radius()[a]) * stride);
    }
  }
  LoadedSweep(const LoadedSweep&) = delete;
  ~LoadedSweep() { kernel_.unload(body_); }

  void operator()(const Point4& index) const {
    if (is_fixed(index)) return;
    const std::vector<Slot>& arrays = sweep_.pass.arrays;
    // The margins are for a body that reaches beyond its radius.
    const auto words = static_cast<std::size_t>(box_.size() + 2 * kLargestRadius);
    const auto copies = static_cast<std::size_t>(sweep_.pass.copies());
    std::vector<Bits> space(copies * words);
    std::vector<SweptRows> rows;
    rows.reserve(copies);
    for (std::size_t k = 0; k < copies; ++k)
      rows.push_back({reinterpret_cast<std::byte*>(&space[k * words + kLargestRadius]),
                      {&places_[0][kLargestRadius], &places_[1][kLargestRadius],
                       &places_[2][kLargestRadius]}});
    for (std::size_t k = 0; k < arrays.size(); ++k) gather(k, index, rows[k].values);

    SweepBox box{body_, rows.data(), &rows[arrays.size()], radius()[kLastAxis], {1, 1, 1, 1}};
    for (int a = 0; a < kMaxRank; ++a) box.indices[a] = &index[a];
    kernel_.sweep[0](box);
    if (!std::ranges::equal(box.reach, radius(), std::less_equal{})) refuse_reach();
    for (std::size_t k = 0; k < sweep_.pass.swept; ++k) {
      const Bits value = with_element_type(sweep_.types[k], [&]<class T>(T swept) {
        std::memcpy(&swept, box.outputs[k].values + box_.size() / 2 * sizeof(T), sizeof(T));
        return to_bits(swept);
      });
      assign(arrays[k], index[0], index[1], index[2], index[3], value);
    }
  }

 private:
  const Point4& radius() const { return sweep_.pass.radius; }

  bool is_fixed(const Point4& index) const {
    for (int a = 0; a < kMaxRank; ++a) {
      if (sweep_.pass.edges[a] == Edge::fixed &&
          (index[a] < radius()[a] || index[a] >= sweep_.extents[a] - radius()[a]))
        return true;
    }
    return false;
  }

  void gather(std::size_t array, const Point4& centre, std::byte* out) const {
    const std::size_t size = size_of(sweep_.types[array]);
    for (Index position = 0; position < box_.size(); ++position, out += size) {
      Point4 at = box_.at(position);
      for (int a = 0; a < kMaxRank; ++a) {
        const Index extent = sweep_.extents[a];
        at[a] = stencil_form::wrapped(
            stencil_form::stand_in(centre[a] + at[a] - radius()[a], extent, sweep_.pass.edges[a]),
            extent);
      }
      const Bits value = read(sweep_.pass.arrays[array], at[0], at[1], at[2], at[3]);
      std::memcpy(out, &value, size);
    }
  }

  const library::ElementSweep sweep_;
  const Kernel& kernel_;
  const void* const body_;
  Lattice box_;                                       // A neighbourhood, counted from its corner.
  std::array<std::vector<Index>, kLastAxis> places_;  // By offset, from -kLargestRadius.
};

}  // namespace

const void* load_element_sweep(const std::byte* packed) {
  auto sweep =
      wire::decode<library::ElementSweep>(Buffer::adopt(unpack<std::vector<std::byte>>(packed)));
  TARN_CHECK(sweep.has_value());
  return new LoadedSweep(std::move(*sweep));
}

void unload_element_sweep(const void* state) { unload<LoadedSweep>(state); }

void sweep_elements(const void* state, const Row& row) {
  run_row<kMaxRank, LoadedSweep, void>(state, row);
}

}  // namespace detail
}  // namespace tarn
