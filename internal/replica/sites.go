package replica

import (
	"fmt"
	"slices"
	"strings"
)

// FindCriticalSites returns each site without which the replicas in reachableMask would be no majority of
// memberCount. sites has the site of each replica, or empty strings.
func FindCriticalSites(sites []string, reachableMask uint32, memberCount int) (critical []string) {
	reachableCount, countsBySite := 0, map[string]int{}
	for index, site := range sites {
		if reachableMask&(1<<index) != 0 {
			reachableCount++
			countsBySite[site]++
		}
	}
	for _, site := range sites {
		if count := countsBySite[site]; site != "" && count > 0 && 2*(reachableCount-count) <= memberCount &&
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
