#pragma once

#include "archive/store/object_store.h"

namespace rwal {

/// Returns a read-only store with the objects of both `copy_store` and `source`. Once `copy_store` has the
/// whole inherited history of `copy_id`, it no longer reads `source`. `copy_store` must outlive it.
std::shared_ptr<ObjectStore> make_inherited_store(ObjectStore& copy_store, LogId copy_id,
                                                  std::shared_ptr<ObjectStore> source);

}  // namespace rwal
