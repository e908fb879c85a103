#pragma once

#include "simulation/cluster.h"

namespace rwal::simulation {

/// Uploads other batches after the end of the archive, as a copied cluster does.
void upload_other_branch(World& world);
/// Deletes the objects that no trim has passed, as a change of `archive_url` does. Call while no node runs.
void delete_live_objects(World& world);
/// Deletes or damages one live object that has not had its check before recycling. The nodes keep running.
void damage_unchecked_object(World& world);
/// After `delay`, expires what is archived now and deletes its objects, unless a consumer is behind it.
void expire_archive(Cluster& cluster, NodeHost& host, Duration delay);

}  // namespace rwal::simulation
