package replica

import (
	"fmt"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/replication"
)

// FindCriticalSites returns each site without which the replicas in reachableMask would be no quorum of group.
// sites has the site of each replica, or empty strings.
func FindCriticalSites(sites []string, reachableMask uint32, group replication.Membership) (critical []string) {
	masksBySite := map[string]uint32{}
	for index, site := range sites {
		masksBySite[site] |= 1 << index & reachableMask & group.GetMembers()
	}
	for _, site := range sites {
		if mask := masksBySite[site]; site != "" && mask != 0 && !group.HasQuorum(reachableMask&^mask) &&
			!slices.Contains(critical, site) {
			critical = append(critical, site)
		}
	}
	return critical
}

// DescribeCriticalSites returns the warning for a result of FindCriticalSites that is not empty.
func DescribeCriticalSites(critical []string) string {
	return fmt.Sprintf("The loss of site %s would end the majority, and with it all restoration",
		strings.Join(critical, " or of site "))
}

// getSiteMask has a bit for each replica that holds the field keys at the site of the one with that index.
func (r *Replica) getSiteMask(index int) (mask uint32) {
	for other, site := range r.manifest.Sites {
		if site != "" && site == r.manifest.Sites[index] {
			mask |= 1 << other
		}
	}
	return mask &^ r.config.VoteOnlyMask
}

// chooseForwarders has heartbeats cross to each other site once. forwarders has a bit for the replica that passes them
// on at each such site, and covered for all that get them that way. The leader gets them directly.
func (r *Replica) chooseForwarders() (forwarders, covered uint32) {
	listeners, ownSite := r.health.getListenerMask(), r.getSiteMask(r.config.Index)
	for index := range r.manifest.Sites {
		site := r.getSiteMask(index)
		hasOtherLeader := r.status.Leader >= 0 && r.status.Leader != index && site&(1<<r.status.Leader) != 0
		if listeners&^ownSite&^covered&(1<<index) == 0 || hasOtherLeader {
			continue
		}
		reached := uint32(1) << index
		for other, peer := range r.health.peers {
			reached |= (peer.GetReachable() >> index & 1) << other
		}
		if reached &= site; reached != 1<<index {
			forwarders, covered = forwarders|1<<index, covered|reached
		}
	}
	return forwarders, covered
}
