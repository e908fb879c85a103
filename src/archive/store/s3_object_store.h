#pragma once

#include "archive/store/object_store.h"
#include "archive/store/s3_options.h"

namespace rwal {

std::unique_ptr<ObjectStore> make_s3_object_store(S3Options options);

}  // namespace rwal
