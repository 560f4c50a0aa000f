// What a node reads from its disk. Checksums are made to fit, so that the parsers behind them run.
#include "store/replication/stored.hpp"
#include "base/codec/codec.hpp"
#include "fuzz/targets/samples.hpp"
#include "simworld/disk.hpp"
#include "store/blocks/entries.hpp"
#include "store/blocks/group_state.hpp"
#include "store/catalog/state.hpp"
#include "store/storage/blob_index.hpp"
#include "store/storage/checksum.hpp"
#include "store/storage/log_frame.hpp"

namespace tarn::fuzz {
namespace {

struct NoBlobs : blocks::BlobReferences {
  void reference(const BlobId& /*blob*/) override {}
  void release(const BlobId& /*blob*/) override {}
};

std::string text_of(const Buffer& bytes) { return std::string(bytes.text()); }

// The first byte picks the kind of record.
bool read_record(std::string_view input) {
  const std::size_t kind = take_choice(input, 4);
  const Buffer bytes = Buffer::copy_of(input);
  if (kind == 0) return catalog::decode_entry(bytes).ok();
  if (kind == 1) return catalog::State::load(bytes).ok();
  if (kind == 2) return blocks::decode_versioned<blocks::Entry>(bytes).ok();
  NoBlobs references;
  return blocks::GroupState(references, 16).restore(1, bytes).ok();
}

Inputs record_seeds() {
  NoBlobs references;
  Inputs inputs{'\3' + text_of(blocks::GroupState(references, 16).save())};
  const std::string catalog_version = text_of(catalog::encode_entry({})).substr(0, 4);
  const std::string group_version = text_of(blocks::encode_versioned(blocks::Entry{})).substr(0, 1);
  Sampler sampler;
  for (int round = 0; round < 40; ++round) {
    inputs.push_back('\0' + catalog_version + sampler.bytes_of<catalog::Entry>());
    inputs.push_back('\1' + catalog_version + sampler.bytes_of<catalog::State>());
    inputs.push_back('\2' + group_version + sampler.bytes_of<blocks::Entry>());
  }
  return inputs;
}

// The input is a frame's body, which holds a replica's records.
bool replay_log(std::string_view input) {
  const Payload body{Buffer::copy_of(input)};
  const auto frames =
      storage::find_frames(storage::seal_frame(body, "log", storage::frame_size(body)), "log");
  if (!frames.ok() || frames->empty()) return false;
  storage::GroupHistory history;
  for (const storage::LogRecord& record : frames->front().frame.records)
    history.records.push_back(record.bytes);
  return replication::replay(history).ok();
}

Inputs log_seeds() {
  Sampler sampler;
  Inputs inputs;
  for (int round = 0; round < 40; ++round) {
    storage::LogFrame frame{1, 1, {replication::encode_record({}, replication::Checkpoint{})}};
    for (int more = 0; more < 2; ++more) {
      const auto record =
          wire::decode<replication::Record>(Buffer::adopt(sampler.bytes_of<replication::Record>()));
      frame.records.push_back(replication::encode_record({}, *record));
    }
    inputs.push_back(text_of(wire::encode_flat(frame)));
  }
  return inputs;
}

// The input is a page, after its checksum.
bool load_index(std::string_view input) {
  std::string body(input);
  body.resize(storage::kPageSize - sizeof(std::uint64_t));
  const std::string page =
      text_of(wire::encode_flat(storage::checksum_of(std::as_bytes(std::span(body))))) + body;
  sim::Random random(1);
  sim::Disk disk(random);
  TARN_CHECK(
      (*disk.open("blobs.index", {.create = true}))->write(0, std::as_bytes(std::span(page))).ok());
  const auto records = storage::BlobIndex(disk).load();
  return records.ok() && !records->empty();
}

Inputs index_seeds() {
  const std::vector<storage::IndexRecord> records{{{GroupId{1}}, {0, 7, 100}},
                                                  {{GroupId{2}}, {4096, 8, 9000}}};
  return {text_of(wire::encode_flat(std::pair(std::uint32_t{1}, records)))};
}

// The first byte picks the shape, which a node knows from elsewhere.
codec::BlockShape shape_for(std::size_t choice) {
  constexpr std::array<std::array<std::uint32_t, kMaxRank>, 3> kExtents{
      {{1, 1, 1, 300}, {1, 1, 33, 70}, {2, 5, 9, 17}}};
  return {static_cast<ElementType>(choice % 10), kExtents.at(choice / 10)};
}

bool decode_block(std::string_view input) {
  const codec::BlockShape shape = shape_for(take_choice(input, 30));
  std::vector<std::byte> values(shape.bytes());
  const std::vector<char> exact(input.begin(), input.end());  // So that a sanitizer sees its end.
  return codec::decode(shape, std::as_bytes(std::span(exact)), values).ok();
}

Inputs block_seeds() {
  using Pattern = double (*)(double);
  constexpr std::array<Pattern, 4> kPatterns{
      [](double k) { return 50 + 40 * std::sin(k / 30); },
      [](double k) { return std::round(50 + 40 * std::sin(k / 30)) / 4; },
      [](double k) { return std::fmod(k, 50) < 20 ? 99 : k / 100; }, [](double) { return 7.0; }};
  Inputs inputs;
  for (char choice = 0; choice < 30; ++choice) {
    const codec::BlockShape shape = shape_for(choice);
    for (const Pattern pattern : kPatterns) {
      with_element_type(shape.type, [&]<class T>(T) {
        std::vector<T> values(shape.elements());
        for (std::size_t k = 0; k < values.size(); ++k) values[k] = static_cast<T>(pattern(k));
        inputs.push_back(choice + text_of(codec::encode(shape, std::as_bytes(std::span(values)))));
      });
    }
  }
  return inputs;
}

}  // namespace

constinit const Target kRecords{"records", read_record, record_seeds, 50'000};
constinit const Target kLogFiles{"log", replay_log, log_seeds, 30'000};
constinit const Target kBlobIndex{"blob-index", load_index, index_seeds, 10'000};
constinit const Target kBlocks{"blocks", decode_block, block_seeds, 20'000};

}  // namespace tarn::fuzz
