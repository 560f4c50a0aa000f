// Reads and writes of single elements.
#include "store/blocks/elements.hpp"
#include "store/blocks/requests.hpp"

namespace tarn::blocks {
namespace {

std::variant<Bits, BlobId> locate(const Replica& replica, const ElementOp& op) {
  return replica.state().versions().element({op.array, op.block}, op.offset);
}

// Gives the element's value in `blob`, or nothing if the blob was superseded and deleted meanwhile.
void load(Replica& replica, const ElementOp& op, const BlobId& blob,
          Done<std::optional<Bits>> done) {
  auto loaded = [self = replica.shared_from_this(), op, blob,
                 done = std::move(done)](const Result<Buffer>& values) {
    if (values.ok()) return done({element_at(values->bytes(), op.shape.type, op.offset)});
    const BlockKey key{op.array, op.block};
    if (self->state().versions().current(key).blob != blob) return done(std::optional<Bits>{});
    if (values.code() != Code::kNotFound) return done(values.status());
    // A deposed leader may be asking for a blob that the group has rightly deleted.
    self->read({}, [group = self->group(), key, done](const Status& leads) {
      done(leads.ok() ? blob_is_lost(group, key) : leads);
    });
  };
  replica.node().cache.get(replica.group(), blob, op.shape, std::move(loaded));
}

void read(Replica& replica, const ElementOp& op, Done<Bits> done) {
  replica.read(access_of(op, {}).footprint.reads, [&replica, op, done](const Status& status) {
    if (!status.ok()) return done(status);
    if (Status usable = replica.state().check_usable(op.array); !usable.ok()) return done(usable);
    const auto element = locate(replica, op);
    if (const Bits* value = std::get_if<Bits>(&element)) return done(*value);
    load(replica, op, std::get<BlobId>(element),
         [self = replica.shared_from_this(), op, done](const Result<std::optional<Bits>>& value) {
           if (!value.ok()) return done(value.status());
           *value ? done(**value) : read(*self, op, done);
         });
  });
}

// If the blob turns out not to be the block's, the entry bounces and is made again.
void make_entry(Replica& replica, const Element& request, Done<Buffer> done) {
  const auto element = locate(replica, request.op);
  const BlobId* blob = std::get_if<BlobId>(&element);
  if (blob == nullptr || request.op.kind == ElementOp::Kind::kWrite) {
    return done(encode_versioned(Entry(ElementWrite{request})));
  }
  load(replica, request.op, *blob,
       [request, blob = *blob, done = std::move(done)](const Result<std::optional<Bits>>& value) {
         if (!value.ok()) return done(value.status());
         ElementWrite entry{request};
         if (*value) entry.stored = {blob, **value};
         done(encode_versioned(Entry(entry)));
       });
}

}  // namespace

void answer(Replica& replica, const Element& request, Done<Bits> done) {
  if (request.op.kind == ElementOp::Kind::kRead) return read(replica, request.op, std::move(done));
  if (Status room = replica.check_room(request.call, 1); !room.ok()) return done(std::move(room));
  replica.write(
      access_of(request.op, request.call), std::nullopt,
      [&replica, request](Done<Buffer> made) { make_entry(replica, request, std::move(made)); },
      std::move(done));
}

}  // namespace tarn::blocks
