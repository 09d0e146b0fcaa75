#pragma once

#include <boost/intrusive/set.hpp>

#include "common/ids.h"

namespace hlfs {

class ChangeWatchers;

// Detects whether a directory changes between two instants of one term, without a version row.
class ChangeWatch : public boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  ChangeWatch(ChangeWatchers& watchers, FileId directory_id);
  ChangeWatch(const ChangeWatch&) = delete;
  ChangeWatch& operator=(const ChangeWatch&) = delete;

  // A watch leaves its set at the first change.
  bool has_changed() const { return !is_linked(); }

  struct KeyOfValue {
    using type = uint64_t;
    type operator()(const ChangeWatch& watch) const { return watch.directory_id_; }
  };

 private:
  FileId directory_id_;
};

class ChangeWatchers {
 public:
  void report_change(FileId directory_id) { watches_.erase(directory_id.value); }

 private:
  friend class ChangeWatch;

  boost::intrusive::multiset<ChangeWatch, boost::intrusive::key_of_value<ChangeWatch::KeyOfValue>,
                             boost::intrusive::constant_time_size<false>>
      watches_;
};

inline ChangeWatch::ChangeWatch(ChangeWatchers& watchers, FileId directory_id) : directory_id_(directory_id) {
  watchers.watches_.insert(*this);
}

}  // namespace hlfs
