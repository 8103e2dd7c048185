#pragma once

#include <list>
#include <map>
#include <set>

#include "protocol/types/node_environment.h"

namespace tidemark {

// The unsent pages that local workers write without tracking; see docs/design/exclusive-pages.md.
//
// The store lacks an *exclusive* page, and no other worker has a copy or a diff of it. Whoever
// needs it *recalls* it, and waits until its owner has *returned* it and the backups have its hash.
// The set of pages outlives epochs, and the recalls do not.
class ExclusivePages {
 public:
  explicit ExclusivePages(const NodeEnvironment& node) : node_(node) {}

  // Drops the waiters. Requires that the store has, or is copying, all returned pages.
  void end_epoch();
  // Until the end of the epoch, `on_recall` follows each recall of a rank's pages.
  void set_recall_handler(std::function<void(Rank)> on_recall) {
    on_recall_ = std::move(on_recall);
  }

  // For readers.
  // The pages that are exclusive or whose return is incomplete.
  PageMask get_unreadable_pages(BlockId block) const;
  std::vector<PageSet> list_unreadable_pages(std::optional<Rank> rank = std::nullopt) const;
  // Recalls `page_sets`, and continues after the current event once none of them is unreadable.
  void await_pages(std::vector<PageSet> page_sets, Continuation continuation);
  // The same for a fetch. The pages do not become exclusive for their present worker again.
  void await_shared_pages(std::vector<PageSet> page_sets, Continuation continuation);
  // Must precede each copy of `pages` to a worker or to another node's cache.
  void record_fetch(PageSet pages);

  // For owners.
  PageMask get_pages(Rank rank, BlockId block) const;
  std::vector<PageSet> list_pages(Rank rank) const;
  uint64_t count_pages(Rank rank) const;
  std::vector<PageSet> list_recalled_pages(Rank rank) const;
  // Makes those of `eligible_pages` exclusive that the previous call in this epoch has also named,
  // and that nobody has fetched since. Returns them.
  std::vector<PageSet> grant_pages(Rank rank, const std::vector<PageSet>& eligible_pages);
  // These enclose a return.
  void begin_return(Rank rank, const std::vector<PageSet>& page_sets);
  void finish_return(Rank rank, const std::vector<PageSet>& page_sets);
  // Returns whether the worker had exclusive pages, which only a replay can compute now.
  bool remove_worker(Rank rank);
  // Keeps the rank's later workers on this node from getting exclusive pages.
  void disable_grants(Rank rank) { disabled_ranks_.insert(rank); }

 private:
  using PageMap = std::map<BlockId, PageMask>;
  struct Owner {
    PageMap exclusive;
    // A subset of `exclusive`.
    PageMap recalled;
    PageMap returning;
    PageMap candidates;
    PageMap shared;
  };
  struct Waiter {
    std::vector<PageSet> page_sets;
    Continuation continuation;
  };

  void wake_waiters();

  const NodeEnvironment& node_;
  std::map<Rank, Owner> owners_;
  std::set<Rank> disabled_ranks_;
  std::list<Waiter> waiters_;
  std::function<void(Rank)> on_recall_;
};

}  // namespace tidemark
