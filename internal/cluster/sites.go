package cluster

import (
	"strings"

	"fenmark.example/fenmark/internal/util/input"
)

// ListSites returns the site of each replica, by index. They are empty if the cluster names none.
func (m *Manifest) ListSites() (sites []string) {
	for _, member := range m.Replicas {
		sites = append(sites, member.Site)
	}
	return sites
}

// SetSites names the site of each replica. name labels errors. Call Save afterwards.
func (m *Manifest) SetSites(name string, sites []string) error {
	problems := &input.Error{File: name}
	if len(sites) != len(m.Replicas) {
		problems.Addf("the site count is %d, expected %d, one for each replica", len(sites), len(m.Replicas))
	}
	// Two spellings of one site would count as two, and hide that it holds a majority.
	spellings := map[string]string{}
	for index, site := range sites {
		site = strings.TrimSpace(site)
		if !namePattern.MatchString(site) {
			problems.Addf("the site of replica %d is %q, expected %s", index, site, nameSyntax)
		}
		if key := strings.ToLower(site); spellings[key] == "" {
			spellings[key] = site
		}
	}
	if err := problems.Err(); err != nil {
		return err
	}
	for index, site := range sites {
		m.Replicas[index].Site = spellings[strings.ToLower(strings.TrimSpace(site))]
	}
	return nil
}
