#include "node/request_rows.hpp"

#include "store/blocks/steps.hpp"

namespace tarn::node {
namespace {

constexpr codec::BlockShape kOneCell{ElementType::float64, {1, 1, 1, 1}};

LogIndex present_index(Sender& sender) {
  const auto seen = sender.ask(blocks::Observe{});
  return seen.ok() ? seen->applied : 0;
}

blocks::Claim claim_on(Sender& sender, const Subject& array) {
  blocks::Claim claim{present_index(sender)};
  claim.blocks[array.id].add(0);
  return claim;
}

std::vector<blocks::ArrayWrites> writes_to(const Subject& array) {
  return {{.array = array.id, .shape = kOneCell, .patched = {{0, blocks::Patch{{0}, {1}}}}}};
}

Subject own_array(Sender& sender) {
  const std::string name = sender.new_name(".pending/");
  if (!sender.edits(catalog::Create{{.name = name}})) return {name};
  return {name, sender.ask(catalog::Open{name})->id};
}

bool prepares(Sender& sender, blocks::Part part) {
  part.transaction = sender.new_call();
  return sender.ask(blocks::Prepare{.part = part}).ok() &&
         sender.ask(blocks::Decide{.transaction = part.transaction}).ok();
}

bool locks(Sender& sender, const Subject& array, GroupId kind) {
  const CallId id = sender.new_call(kind);
  return sender.ask(blocks::Lock{.id = id, .arrays = {array.id}}).ok() &&
         sender.ask(blocks::Unlock{.id = id}).ok();
}

void add_rows_for_groups(const auto& add) {
  add(blocks::Element::kMethod, Takes::kReading, [](Sender& s, const Subject& a) {
    return s.ask(blocks::Element{.op = {.array = a.id, .shape = kOneCell}}).ok();
  });
  add(blocks::Element::kMethod, Takes::kWriting, [](Sender& s, const Subject& a) {
    return s
        .ask(blocks::Element{.call = s.new_call(),
                             .op = {blocks::ElementOp::Kind::kWrite, a.id, kOneCell}})
        .ok();
  });
  add(blocks::Observe::kMethod, Takes::kReading,
      [](Sender& s, const Subject& a) { return s.ask(blocks::Observe{.arrays = {a.id}}).ok(); });
  add(blocks::Poll::kMethod, Takes::kReading,
      [](Sender& s, const Subject& a) { return s.ask(blocks::Poll{.arrays = {a.id}}).ok(); });
  add(blocks::Read::kMethod, Takes::kReading, [](Sender& s, const Subject& a) {
    return s.ask(blocks::Read{.at = present_index(s), .array = a.id, .wanted = {{}}}).ok();
  });
  add(blocks::Validate::kMethod, Takes::kReading, [](Sender& s, const Subject& a) {
    return s.ask(blocks::Validate{.claim = claim_on(s, a)}).ok();
  });
  add(blocks::CommitAlone::kMethod, Takes::kReading, [](Sender& s, const Subject& a) {
    return s
        .ask(blocks::CommitAlone{.part = {.transaction = s.new_call(), .reads = claim_on(s, a)}})
        .ok();
  });
  add(blocks::CommitAlone::kMethod, Takes::kWriting, [](Sender& s, const Subject& a) {
    return s.ask(blocks::CommitAlone{.part = {.transaction = s.new_call(), .writes = writes_to(a)}})
        .ok();
  });
  add(blocks::Stage::kMethod, Takes::kRightToWrite, [](Sender& s, const Subject& a) {
    return s.ask(blocks::Stage{.transaction = s.new_call(), .writes = writes_to(a)}).ok();
  });
  add(blocks::Prepare::kMethod, Takes::kReading,
      [](Sender& s, const Subject& a) { return prepares(s, {.reads = claim_on(s, a)}); });
  add(blocks::Prepare::kMethod, Takes::kWriting,
      [](Sender& s, const Subject& a) { return prepares(s, {.writes = writes_to(a)}); });
  add(blocks::Prepare::kMethod, Takes::kWriting,
      [](Sender& s, const Subject& a) { return prepares(s, {.publication = {.arrays = {a.id}}}); });
  add(blocks::Lock::kMethod, Takes::kRightToWrite,
      [](Sender& s, const Subject& a) { return locks(s, a, GroupId{}); });
  add(blocks::Lock::kMethod, Takes::kReading,
      [](Sender& s, const Subject& a) { return locks(s, a, blocks::kBriefLock); });
  add(blocks::ExpectWriter::kMethod, Takes::kRightToWrite,
      [](Sender& s, const Subject& a) { return s.ask(blocks::ExpectWriter{.array = a.id}).ok(); });
  add(blocks::BeginClones::kMethod, Takes::kMoreThanAnyUserHas, [](Sender& s, const Subject& a) {
    return s
        .ask(blocks::BeginClones{.since = present_index(s), .clones = {{own_array(s).id, {a.id}}}})
        .ok();
  });
  add(blocks::BeginClones::kMethod, Takes::kMoreThanAnyUserHas, [](Sender& s, const Subject& a) {
    return s
        .ask(blocks::BeginClones{.since = present_index(s), .clones = {{a.id, {own_array(s).id}}}})
        .ok();
  });
  add(blocks::FinishClones::kMethod, Takes::kRightToWrite, [](Sender& s, const Subject& a) {
    return s.ask(blocks::FinishClones{.clones = {a.id}}).ok() || s.last().code == Code::kConflict;
  });
}

// Create and EndCopy name no array that exists, and SaveStep changes only its user's own job.
// requests_test.cpp has the operator's two edits.
void add_rows_for_catalog(const auto& add) {
  static_assert(std::variant_size_v<catalog::Edit> == 16, "a new edit needs a row");
  add(catalog::Open::kMethod, Takes::kReading,
      [](Sender& s, const Subject& a) { return s.ask(catalog::Open{a.name}).ok(); });
  add(catalog::List::kMethod, Takes::kListing, [](Sender& s, const Subject& a) {
    const auto found = s.ask(catalog::List{a.name});
    return found.ok() && !found->arrays.empty();
  });
  add(catalog::NamesOf::kMethod, Takes::kKnowing, [](Sender& s, const Subject& a) {
    const auto found = s.ask(catalog::NamesOf{{a.id}});
    return found.ok() && !found->empty();
  });
  add(catalog::ListDeleted::kMethod, Takes::kDeletion, [](Sender& s, const Subject& a) {
    const auto found = s.ask(catalog::ListDeleted{a.name});
    return found.ok() && !found->empty();
  });
  add(catalog::Change::kMethod, Takes::kRemoval,
      [](Sender& s, const Subject& a) { return s.edits(catalog::Remove{a.name}); });
  add(catalog::Change::kMethod, Takes::kFinalRemoval, [](Sender& s, const Subject& a) {
    return s.edits(catalog::Remove{a.name, {.is_final = true}});
  });
  add(catalog::Change::kMethod, Takes::kDeletion,
      [](Sender& s, const Subject& a) { return s.edits(catalog::Undelete{a.name}); });
  add(catalog::Change::kMethod, Takes::kChanging, [](Sender& s, const Subject& a) {
    return s.edits(catalog::Rename{a.name, s.new_name("b")});
  });
  add(catalog::Change::kMethod, Takes::kOwning, [](Sender& s, const Subject& a) {
    return s.edits(catalog::Share{a.name, "stranger", Right::read});
  });
  add(catalog::Change::kMethod, Takes::kChanging, [](Sender& s, const Subject& a) {
    return s.edits(catalog::SetAttributes{a.name, {{"k", "v"}}});
  });
  add(catalog::Change::kMethod, Takes::kChanging, [](Sender& s, const Subject& a) {
    return s.edits(catalog::Amend{a.id, 1, 1, {{"k", "v"}}});
  });
  add(catalog::Change::kMethod, Takes::kOwning, [](Sender& s, const Subject& a) {
    return s.edits(catalog::Accept{a.name, a.id});
  });
  add(catalog::Change::kMethod, Takes::kOwning, [](Sender& s, const Subject& a) {
    return s.edits(catalog::ChangeJob{catalog::ChangeJob::Kind::kResume, a.name});
  });
  add(catalog::Change::kMethod, Takes::kCopying, [](Sender& s, const Subject& a) {
    return s.edits(
        catalog::StartCopy{.from = a.name, .to = s.new_name("b"), .token = number(a.id)});
  });
  add(catalog::Change::kMethod, Takes::kPublishing, [](Sender& s, const Subject& a) {
    return s.edits(catalog::Publish{{{a.name, s.new_name("b")}}});
  });
  add(catalog::Change::kMethod, Takes::kReplacing, [](Sender& s, const Subject& a) {
    return s.edits(catalog::Publish{{{own_array(s).name, a.name}}, {{{a.id, 1}}}});
  });
  add(catalog::Change::kMethod, Takes::kMoreThanAnyUserHas, [](Sender& s, const Subject& a) {
    return s.edits(catalog::Reinstate{{{a.name, s.new_name("b"), "stranger"}}});
  });
}

}  // namespace

std::string Sender::new_name(std::string_view prefix) {
  return fmt::format("{}{:024x}", prefix, store_->connection().transport().scheduler().random());
}

bool Sender::edits(const catalog::Edit& edit) {
  const auto outcome = ask(catalog::Change{.call = new_call(kCatalogGroup), .edit = edit});
  if (outcome.ok()) last_ = outcome->status;
  return last_.ok();
}

std::vector<RequestRow> request_rows() {
  std::vector<RequestRow> rows;
  const auto add = [&](net::Method method, Takes takes, auto is_granted) {
    rows.push_back({method, takes, is_granted});
  };
  add_rows_for_groups(add);
  add_rows_for_catalog(add);
  return rows;
}

}  // namespace tarn::node
