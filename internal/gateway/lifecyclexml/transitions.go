package lifecyclexml

import (
	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// StripedStorageClass is the class of the objects that a transition has converted.
const StripedStorageClass = "STANDARD_IA"

func (r *rule) decodeTransitions(result *client.LifecycleRule) (err error) {
	for _, element := range r.Transition {
		if result.Transition, err = element.decode("Transition", "Days", result.Transition); err != nil {
			return err
		}
	}
	for _, element := range r.NoncurrentVersionTransition {
		common := transition{Days: element.NoncurrentDays, StorageClass: element.StorageClass}
		result.NoncurrentTransition, err = common.decode(
			"NoncurrentVersionTransition", "NoncurrentDays", result.NoncurrentTransition)
		if err != nil {
			return err
		}
		result.NoncurrentTransition.KeepNoncurrent = element.NewerNoncurrentVersions
	}
	return nil
}

// decode takes the result of the rule's previous element of the same name, or nil.
func (t transition) decode(name, daysName string, previous *client.Transition) (_ *client.Transition, err error) {
	result := &client.Transition{}
	switch {
	case t.StorageClass != StripedStorageClass:
		err = s3error.NotImplemented.Errorf("the StorageClass of a %s is %.64q, but only %s is supported",
			name, t.StorageClass, StripedStorageClass)
	case previous != nil:
		err = s3error.InvalidRequest.Errorf("a Rule has more than one %s to %s", name, StripedStorageClass)
	case t.Days == nil && t.Date == nil:
		err = s3error.MalformedXML.Errorf("%s has no %s", name, daysName)
	case t.Days != nil && t.Date != nil:
		err = s3error.MalformedXML.Errorf("%s has both Days and Date", name)
	case t.Date != nil:
		result.On, err = decodeDate(*t.Date)
	case *t.Days != 0:
		result.After, err = decodeDays(daysName, *t.Days)
	}
	return result, err
}

// encodeTransitions rounds ages down, so that a transition still precedes the expiry of its rule.
func (r *rule) encodeTransitions(source *client.LifecycleRule) {
	if t := source.Transition; t != nil && t.On.IsZero() {
		r.Transition = []transition{{Days: new(int64(t.After / client.Day)), StorageClass: StripedStorageClass}}
	} else if t != nil {
		r.Transition = []transition{{Date: encodeDate(t.On), StorageClass: StripedStorageClass}}
	}
	if t := source.NoncurrentTransition; t != nil {
		r.NoncurrentVersionTransition = []noncurrentTransition{
			{new(int64(t.After / client.Day)), t.KeepNoncurrent, StripedStorageClass},
		}
	}
}
