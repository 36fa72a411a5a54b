package protocol

import "slices"

// FindDomainWithoutWitness returns one of candidateDomains that witnessDomains lacks, if the latter has only 1 or 2
// distinct failure domains, so that the loss of one ends the witnesses' majority. Otherwise it returns "". All names
// must be normalized.
func FindDomainWithoutWitness(witnessDomains, candidateDomains []string) string {
	domains := slices.Compact(slices.Sorted(slices.Values(witnessDomains)))
	if len(domains) == 0 || len(domains) > 2 || slices.Contains(domains, "") {
		return ""
	}
	for _, domain := range candidateDomains {
		if domain != "" && !slices.Contains(domains, domain) {
			return domain
		}
	}
	return ""
}
