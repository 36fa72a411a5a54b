package health

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// maxListedVolumes is the cluster size above which WriteText lists only the volumes that are not writable.
const maxListedVolumes = 24

// WriteText writes the report with tab-separated columns.
func (r *Report) WriteText(table io.Writer) {
	if r.isMerged {
		fmt.Fprintf(table, "Cluster\t%s, version %d\n", english.Plural(len(r.Cells), "cell", ""), r.ClusterVersion)
	} else {
		fmt.Fprintf(table, "Cluster\t%s, version %d, term %d, applied index %d\n",
			r.ClusterID, r.ClusterVersion, r.Term, r.AppliedIndex)
	}
	if r.IsHealthy {
		fmt.Fprintln(table, "Health\thealthy")
	}
	for _, problem := range r.Problems {
		fmt.Fprintf(table, "Problem\t%s\n", problem)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(table, "Warning\t%s\n", warning)
	}
	fmt.Fprintf(table, "Storage\t%s%s; %s of %s free%s\n", r.DescribeStorage(), r.DescribeCopies(),
		humanize.IBytes(r.Usage.FreeBytes), humanize.IBytes(r.Usage.CapacityBytes), r.DescribeUnknownUsage())
	r.writeSpace(table)
	r.writeMoves(table)
	r.writeStripes(table)
	if r.Buckets != nil {
		fmt.Fprintf(table, "Buckets\t%d\n", r.Buckets.Count)
	}
	fmt.Fprintf(table, "Writes\t%d in doubt, %s staged\n", r.InDoubtCount, humanize.IBytes(r.Usage.StagedBytes))
	fmt.Fprintf(table, "Repair\t%d replicas to copy, %d copied by this leader, at most %s/s per volume\n",
		r.Repair.BacklogCount, r.Repair.CopiedCount, humanize.IBytes(r.Repair.VolumeBytesPerSecond))
	r.writeRetiredVolumes(table)
	fmt.Fprintf(table, "Release\t%s\n", r.DescribeReleases())
	if r.HasBackup {
		fmt.Fprintf(table, "Backup\t%v ago\n", r.getBackupAge())
	}
	if r.Repair.IsRebalancing {
		fmt.Fprintf(table, "Rebalance\t%d volumes are moving replicas to emptier ones\n", r.Repair.RebalanceSourceCount)
	}
	if r.isMerged {
		r.writeCells(table)
		r.writeGateways(table)
		r.writeBuckets(table)
		fmt.Fprintln(table, "\n'zalstore status --cell N' shows the nodes of a cell.")
		return
	}

	fmt.Fprintln(table, "\nCOORDINATOR\tSTATE\tLAG")
	for _, coordinator := range r.Coordinators {
		fmt.Fprintf(table, "%s\t%s\t%s\n", coordinator.Address, coordinator.State, coordinator.FormatLag())
	}
	r.writeGateways(table)
	r.writeBuckets(table)
	fmt.Fprintln(table)
	volumes := r.Volumes
	if len(volumes) > maxListedVolumes {
		volumes = slices.DeleteFunc(slices.Clone(volumes), func(volume VolumeReport) bool {
			return volume.State == StateWritable
		})
		fmt.Fprintf(table, "%d of %d volumes are writable; 'zalstore volume list' shows them.\n",
			len(r.Volumes)-len(volumes), len(r.Volumes))
	}
	if len(volumes) > maxListedVolumes/2 && len(r.Volumes) > maxListedVolumes {
		writeDomainTable(table, volumes)
	} else if len(volumes) > 0 {
		WriteVolumeTable(table, volumes)
	}
}

// writeDomainTable writes one line for each state in each failure domain.
func writeDomainTable(table io.Writer, volumes []VolumeReport) {
	groups := map[string][]VolumeReport{}
	for _, volume := range volumes {
		columns := volume.FailureDomain + "\t" + string(volume.State)
		groups[columns] = append(groups[columns], volume)
	}
	fmt.Fprintln(table, "DOMAIN\tSTATE\tVOLUMES\tREPLICAS\tMACHINES")
	for _, columns := range slices.Sorted(maps.Keys(groups)) {
		var usage Usage
		machines := map[string]bool{}
		for _, volume := range groups[columns] {
			usage.Add(volume.Usage)
			machines[volume.GetMachine()] = true
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n",
			columns, len(groups[columns]), usage.ReplicaCount, strings.Join(slices.Sorted(maps.Keys(machines)), ", "))
	}
}

// WriteVolumeTable writes a header and one line of tab-separated columns per volume.
func WriteVolumeTable(table io.Writer, volumes []VolumeReport) {
	fmt.Fprintln(table, "VOLUME\tID\tADDRESS\tDOMAIN\tSTATE\tREPLICAS\tSTORED\tFREE\tDIRECTORY")
	for _, volume := range volumes {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%d\t%s\t%s\t%s\n", volume.Name, volume.ID, volume.Address,
			volume.FailureDomain, volume.State, volume.ReplicaCount, volume.FormatBytes(volume.LiveBytes),
			volume.FormatBytes(volume.FreeBytes), cmp.Or(volume.Directory, unknownFigure))
	}
}
